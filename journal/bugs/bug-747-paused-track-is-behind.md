# Bug 747: in a pause, a track was a step behind, and lacked a confirmed command

State: fixed

A model found it, testing release cdf9a99a.

**How.** After `add(...).wait()`, `max` gave 51 at step 58, and the track 1 at step 57.

**Cause.** A step is folded when it is published, which is after the pause.

**Fix.** The ranks fold the paused step on trial, leave their snapshots, and take it back. The gateway waits for snapshots of that step and command. Folding it for good would count a duration twice, and keep peaks that no replay has.

**Test.** `test_a_paused_track_has_the_paused_step_and_counts_it_once`, in `tests/past/test_owed.py`.

**Cost.** A copy of each rank's tiles, only in a pause. If `apply` is given no time, a paused track is `Incomplete`.
