# Bug 268: a replay applies closing's commands before what the solver reads after `publish`

State: fixed

Found by a model, trying to break the fix of bug 223. The loop keeps a map of peak levels after `publish`, and closing applies a write. The run's
peak was 80, and the replay's 1080. Release 8e7a9b2 has it too.

**Cause.** A replay left a command to `close()` only if the solver had been seen to work after `apply`, and one that only reads leaves no trace.

**Fix.** A replay leaves all of the last closing's commands to `close()`. The guessing is deleted.

**Cost.** A replay that goes past the run's end gets them at the next step, and warns. The same change was dropped once for that reason;
[closing is recorded](../closing-is-recorded.md) says why one of the two must give, and why it is now this one.

**Test.** `test_a_replay_gives_the_peak_level_that_the_run_gave`, in `tests/rank/log/test_last_commands.py`. Its finder saw it fail, and it passes now.
