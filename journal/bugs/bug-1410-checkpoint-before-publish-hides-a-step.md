# Bug 1410: a checkpoint between `apply` and `publish` hid a step of records and alarms

State: fixed

A model found it on real processes. Release cdf9a99a has it too.

**How.** The solver saved after `apply`, and was killed before that step's `publish`. After the resume, the series lacked the step with no gap, and an alarm that was passed there had missed nothing. A record of every tenth step also moved by one.

**Cause.** No resume can publish that step, and the checkpoint didn't count it as due. Tracks did.

**Fix.** If the solver has published every step, the checkpoint counts this one as due, for alarms and records of every step. [Bug 1414](bug-1414-early-checkpoint-shifts-records.md) is the rest.

**Test.** `test_a_step_whose_checkpoint_came_before_its_publish_is_held_or_named`, in `tests/past/test_resumed_readings.py`.

**Cost.** None.
