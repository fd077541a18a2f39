# Bug 18: on a resume, a command overtook an action that its client had seen applied

State: fixed

Found by a model, testing commands. A gate was opened by a schedule and then shut by a command, and ended open.

**Cause.** New commands waited for the saved steps of entries, but not for those of actions, which a resume forgot.

**Fix.** The log keeps actions' outcomes, and each command is stamped with the later of the run's step and the latest action's. See
[resume-repeats-outcomes](../resume-repeats-outcomes.md).

**Test.** `test_a_command_never_overtakes_an_action_that_had_run`, in `tests/races/test_resumes.py`. It failed before the fix and passes
with it, and so does the finder's script on real processes.
