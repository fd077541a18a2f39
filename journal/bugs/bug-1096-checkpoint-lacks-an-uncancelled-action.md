# Bug 1096: a checkpoint that had left out a cancelled action was accepted after the cancellation was skipped

State: fixed

Found by the generated programs, in seed 123, once another fix had changed its story. A skip made the model's time run faster, so an action came due before the entry that had cancelled it. That attempt rightly left it out.
A later one skipped the cancellation, and ran the action. A replay from the first's checkpoint then lacked it, with no error.

**Cause.** Only the cancellation noted the action's outcome. A checkpoint between the two listed the action neither as waiting nor as ended, so nothing could contradict the log.

**Fix.** The action is noted as cancelled when it is left out. Such a checkpoint is refused if the cancellation is to be skipped, or if the log has the action as run.

Its test found a second mistake. An action that had run before the attempt came to the skipped cancellation was then listed as `scheduled` for good. A skip now resets only one that is still cancelled.

**Test.** `tests/races/test_cancelled_early.py`.

**Cost.** None.
