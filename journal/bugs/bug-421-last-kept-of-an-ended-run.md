# Bug 421: `last_kept` was ignored on a resume that ended before catching up

State: fixed

A model, testing the core, read it in the code. A client that had seen a command applied got `Unavailable` for good from an attempt that ended before it, even with `last_kept`.

**Cause.** Queries and gathers heeded it only while the run was stuck.

**Fix.** They also do for the frame with which the run ended. Earlier frames don't count, so it doesn't skip closing's commands.

**Test.** `test_last_kept_shows_a_resume_that_ended_before_catching_up`, in `tests/rank/publishing/test_after_the_end.py`.
