# Bug 840: the end of a parameter's name was taken for a unit

State: fixed

Found by a model, testing the fix of [bug 822](bug-822-forcing-files-misread.md). That fix caused it. A file headed `time,q_in` was refused, as if it were in inches.

**Cause.** Every word of a heading was looked up as a unit.

**Fix.** A heading that is the parameter's name has a unit only in brackets. And `in` means inches only if no other unit is stated.

**Tests.** `test_no_part_of_a_parameters_own_name_is_a_unit` and the next, in `tests/client/test_series_file.py`, which failed before.

**Cost.** A name such as `flow_cfs` is not compared with its own declared unit.
