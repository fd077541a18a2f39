# Bug 1267: a pause is `applied`, but the run goes on while a series' reaction raises

State: fixed

A model found it, testing the fix of [bug 1260](bug-1260-series-end-value-not-held.md). Release cdf9a99a has it too.

**How.** While a BMI model refused a series' value at every step, a pause didn't stop the run.

Likewise, each `set` that the model refused during a pause let the run take a step.

**Cause.** `apply` raised the reaction's error before it stood, or out of the pause. A solver that caught it went on.

**Fix.** An error waits for the end of its batch, and now also for the end of the pause. A replay, which has one batch for the whole step, already raised it there.
Ctrl-C or an exit within a reaction ends the pause on all ranks. A rank whose write has broken off still raises at once, since its state must not be shown.

| Not chosen | Why |
|---|---|
| Only keep the BMI runner from raising | Any solver that catches a reaction's error has the same fault |
| Reject the pause | The error may come after the pause has applied |

**The fix caused a bug.** A model, testing it, saw a failed group stay half applied later in such a pause, since none was taken back while any error was held. Now only an exit or a write that broke off prevents that.
`test_a_group_is_taken_back_in_a_pause_in_which_a_value_was_refused` failed before.

That model also saw an exit in a later reaction of the pause be dropped, since only the first error was kept. An exit now goes before any error.

**Later errors.** `apply` raised only the first of a step's errors, and dropped the rest. To raise them from later calls would run steps in between, as this bug did, and an error that stands for all would end solvers that catch each.
So each other error is now logged, and the first twenty that differ are notes of the one that is raised. `test_a_later_error_of_a_pause_reaches_the_solver` failed before.

**Test.** `test_a_reactions_error_is_raised_once_the_pause_is_over`, in `tests/races/test_plans_and_pauses.py`, and two tests of pauses in `tests/bmi/test_command.py`, failed before. The finder's script passes.

**Cost.** A job that such an error ends now ends only with the pause. The command's outcome shows the error at once.
