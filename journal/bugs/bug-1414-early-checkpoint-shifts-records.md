# Bug 1414: a checkpoint between `apply` and `publish` shifts some records, or hides their step

State: fixed

It is the rest of [bug 1410](bug-1410-checkpoint-before-publish-hides-a-step.md), which a model found on real processes. Release cdf9a99a has it too.

**How.** After a resume from such a checkpoint, a record with `every` comes one step later from then on. If the solver doesn't publish every step, and died before that `publish`, the step is lacking with no gap.

**Cause.** The checkpoint can't know whether the solver was going to publish its step.

**Tried.** It guessed that from the last two published steps, as tracks do, and the resume counted the step. That was undone. A solver that published at gaps of 3 and 4 steps got a false gap, an alarm that had missed a step, and shifted records, with no step lost.

**Fix.** The checkpoint says that its step is unpublished, and [the `publish` that follows completes it](../steps-and-checkpoints.md#a-checkpoint-before-publish). If the solver goes on without one, rank 0 leaves a file that says so. With no file, tracks, records and alarms name the step as missed. For an earlier release's checkpoint, the records' counts show that a solver which published every step had yet to publish that one.
The records of a solver that leaves steps unpublished could still shift. Now [`every` counts step numbers](../steps-and-checkpoints.md#every-counts-step-numbers), so no row depends on whether an earlier step was published.

**If the job dies between that checkpoint and its `publish`,** the step stays a named gap. No rank has read its arrays, and the resumed solver first shows them after its next step. Reading them at `checkpoint()` would fold a step that the solver may never publish, or may still change.

**Test.** `tests/past/test_early_checkpoints.py`, and `test_a_step_whose_checkpoint_came_before_its_publish_is_held_or_named`, in `tests/past/test_resumed_readings.py`.

**Cost.** One more file from each rank for each such checkpoint, while a track, record or alarm is in force. So the tracks' files may take twice the room. A checkpoint at a step that is never published costs one small file from rank 0.
