# Bug 1716: a record or an alarm counted covered cells once levels were added

State: fixed

A model found it by resuming a run of one level with two nested ones. Queries gave 256 m³, the record stored 384 with no gap, and an alarm for 300 closed a gate.

**Cause.** Whether the ranks shared their finer levels' outline was stored in the monitor when it was made.

**Fix.** The ranks decide that from the declaration that they last compared, which even those that lack the mesh have. Between a new declaration and its comparison they leave a gap. The report's patch left a gap for good, which would have disarmed the alarm.

**Test.** `test_records_and_alarms_leave_out_covered_cells_once_levels_are_added`, in `tests/past/test_new_declarations.py`, failed before.

**Cost.** The ranks decode each monitored object's declaration once after each comparison.
