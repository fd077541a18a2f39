# Bug 1804: a take-over that was killed near its end could not be run again

State: fixed

A model found it in release 0.3.0, by a kill at each of the tool's renames. After 8 of 12, the parent named a folder that held no run.

**Cause.** The note was made final before the new folder had its `cluster.json`.

**Fix.** That file is now [the moment at which the run moves](../a-take-over-is-a-restore.md), and the note that says "unfinished" is removed last. The finder proposed to treat any note whose folder has no run as unfinished, but a branch that was moved away looks the same.

**Test.** `test_a_take_over_that_is_killed_at_any_point_can_be_run_again` kills it before each rename and removal.

**Cost.** None.
