# Bug 526: acked commands pile up behind a reaction that runs once a step

State: fixed

Found by a model, following up a lead. With `--budget 1`, steps of 100 ms and a quick reaction with `per_step=1`, a burst left over 600 acked commands waiting, which is a minute's worth. At the default budget about 50 waited.
They went on applying, one to a step. Status gave the counts of those logged and applied, but not what they waited for.

**Cause.** A gateway admits commands by what they cost, and knows nothing of `per_step`.

**Test.** `tests/gateway/test_command_backlog.py`.

**Closed by [the fair scheduler](../fair-scheduler.md).** A user may have only eight steps' worth of a handler's calls open, at the pace at which they have lately applied.
