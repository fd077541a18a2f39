# Bug 526: acked commands pile up behind a reaction that runs once a step

State: not reached

Found by a model, following up a lead. With `--budget 1`, steps of 100 ms and a quick reaction with `per_step=1`, a burst left over 600 acked commands waiting, which is a minute's worth. At the default budget about 50 waited.
They went on applying, one to a step. Status gave the counts of those logged and applied, but not what they waited for.

**Cause.** A gateway admits commands by what they cost, and knows nothing of `per_step`.

**Test.** `tests/found/test_backlog_behind_a_reaction.py` is expected to fail.
