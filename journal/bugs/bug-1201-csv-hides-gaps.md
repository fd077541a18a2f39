# Bug 1201: a series' CSV didn't show its gaps

State: fixed

A model found it by reading. Release cdf9a99a has it.

**How.** A series that lacked its last 96 steps was saved as a table that simply ended sooner.

**Cause.** `Series.save` wrote only the rows that it had.

**Fix.** A gap's first and last step each get a row with no time and no value, as in the console's files.

**Test.** `test_a_stopped_alarm_is_still_called_stopped_once_it_is_forgotten_and_its_file_marks_the_gap`, in `tests/past/test_firm_monitors.py`.

**Cost.** A program that reads such a file meets empty cells.
