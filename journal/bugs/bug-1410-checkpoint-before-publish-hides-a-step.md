# Bug 1410: a checkpoint between `apply` and `publish` hid a step of records and alarms

State: fixed

A model found it on real processes. Release cdf9a99a has it too.

**How.** The solver saved after `apply`, and was killed before that step's `publish`. After the resume, the series lacked the step with no gap, and an alarm that was passed there had missed nothing. A record of every tenth step also moved by one.

**Cause.** No resume can publish that step, and the checkpoint didn't count it as due. Tracks did.

**Fix.** The checkpoint notes that it came early, by the same rule as for tracks, and the resume counts the step.

**Test.** `test_a_step_whose_checkpoint_came_before_its_publish_is_held_or_named`, in `tests/past/test_resumed_readings.py`.

**Cost.** Three more numbers in format 5's checkpoint. A solver that publishes at uneven steps, and saves at one that it doesn't publish, may be told of a gap of one step.
