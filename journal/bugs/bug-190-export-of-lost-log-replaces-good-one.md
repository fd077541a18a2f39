# Bug 190: an export of a log that was gone replaced the good export with an empty one

State: fixed

A model that tested the operator's tools found it. A run's keys were deleted from an existing etcd. The export said "Wrote", and replaced the earlier export, the only copy left.

An emptied etcd looked like a run with no commands, and any earlier export could be replaced.

Two fixes for other bugs cover it. An export checks the [marks](../log-marks.md), and it [never replaces](bug-25-export-lacks-arrays.md) an export that holds more.

The tester's `test_an_export_of_a_log_that_is_gone_leaves_the_earlier_export_alone`, in `tests/log/test_operating_existing_etcd.py`, failed for it before them, and passes now.
