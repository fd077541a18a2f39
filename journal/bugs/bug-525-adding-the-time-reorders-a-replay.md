# Bug 525: giving `apply` the time reorders a timed action in the replay of an earlier log

State: fixed

**The fix.** A solver that gives `apply` the time is [refused at its first step](../fewer-options.md), unless `revise` accepts the action. The test is `test_a_timed_action_of_format_3_is_refused_at_the_first_step_once_apply_is_given_the_time`, in `tests/log/test_released.py`.

The rest of this page is about the earlier design, and tests that it names may have gone.

Suspected by a model, testing upgrades, and shown by another on a log of release 8e7a9b2, which replays it in the same way. A parameter was 12, 13 and 14 at those steps in the run, and the command's -1 in the replay.

**Cause,** from reading. Without the time, an action runs in `publish`, after the step's commands. With it, the action runs before them. The log doesn't record which, so a fix needs a new record, and can't mend logs that exist.

The changelog advised that very change, and now says when not to make it.

**Test.** `tests/log/test_released.py` has one on a stored run of format 3, which is expected to fail.

**Since format 4,** [the log states each fact](../history-states-facts.md). Actions run only in `apply`, so new logs can't have the fault. Earlier logs are a stated limit: a solver that gave `apply` the time and one that didn't left the same log, with the same steps and times, and their replays must differ.
