# Bug 1407: while a resume caught up, `series` read a record that had not begun

State: fixed

A model found it on real processes. The release was not tried.

**How.** A name was used again, and the run was resumed from before that. `orders()` listed the first record, and `series` gave the second, with no rows and no gaps.

**Cause.** The name stood for the newest order in the log.

**Fix.** It stands for the newest that the attempt has come to, by the rule that already said whether an order had ended.

**Test.** `test_a_resume_reads_the_record_in_force_and_not_a_later_one_of_its_name`, in `tests/past/test_resumed_readings.py`.

**Cost.** None.
