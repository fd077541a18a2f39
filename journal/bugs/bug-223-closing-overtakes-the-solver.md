# Bug 223: replays and resumes applied closing's commands before the solver's work of the last boundary

State: fixed

Found by a model, trying to break the fix of bug 24. A solver halved a field on an effect of its last `apply`, and closing then added to it. The replay
added first. If the solver declared an object there, the replay raised `UsageError`.

**Cause.** They were repeated inside `apply`, so that the solver would hear of their effects in time.

**Fix.** A replay of a run that ended there leaves them all to `close()`, which is exact. Where the run went on, they run in `apply`, or at the end of `publish` if their object is
yet to be declared.

**What is left can't be fixed, and is no longer silent.** [Closing is recorded](../closing-is-recorded.md) has the proof and the failed attempts. A resume that passes a closing logs a warning, and the
history marks the commands `early`. A replay warns. One that goes past the run's end applies them a step later than 8e7a9b2 did, exactly as a resume from before `close()` does.

**A slip on the way.** Once any closing command could wait for its object, a mistaken start that never published saved it as `deleted` a step later. An existing test showed that, and it now raises.

**Test.** The first and third of `tests/rank/log/test_closings.py`, and `test_the_history_says_which_closings_a_resume_has_passed` in `tests/races/test_resumes.py`, which failed before.
Three are marked as expected to fail: the second of that first file, `test_a_replay_past_the_end_of_its_log_gives_what_a_resume_then_does` and
`test_an_attempt_that_passes_a_closing_gives_the_solver_both_of_its_turns`.

**Since format 4,** [the end is an ordinary boundary](../the-last-boundary.md). The last `apply` takes in the late commands, and an attempt that would pass a closing is refused. `tests/races/test_endings.py` has the cases. Older logs keep their meaning.
