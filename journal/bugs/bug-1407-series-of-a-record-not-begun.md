# Bug 1407: while a resume caught up, `series` read a record that had not begun

State: fixed

A model found it on real processes. The release was not tried.

**How.** A name was used again, and the run was resumed from before that. `orders()` listed the first record, and `series` gave the second, with no rows and no gaps.

**Cause.** The name stood for the newest order in the log.

**Fix.** Until the attempt has come to the newest, the name is refused with `Unavailable`, which lists the orders. The first version read the record in force. That gave whoever had ordered the newer one the other's values, and was undone.

**Test.** `test_a_reused_name_is_refused_until_a_resume_has_come_to_its_newest_record`, in `tests/past/test_resumed_readings.py`.

**Cost.** Meanwhile a reused name needs `order=`, or an earlier step. Otherwise the Python client waits. The finder's script then gets the newer record's first rows, and still reports a bug, since it expects the older record.
