# A step is shown once, and `publish` completes a checkpoint

## The problem

Models that instrumented other codes, or only read the manual, found five ways to lose data with no error.

| What the solver did | What happened |
|---|---|
| Copied the manual's loop | It passed no `last` at step 100, so its last step could not be read ([1523](bugs/bug-1523-no-last-step-without-last.md)), and a resume might stop there ([1095](bugs/bug-1095-closing-with-no-checkpoint.md)) |
| Tested `looking or last` | The last step was not kept. With `last or looking` it was |
| Called `apply(12.25)`, `apply(12.5)` and so on | All became step 12. In 19 of 20 steps, replies with one step number had different maxima |
| Called `publish` after each substep | Only the first counted. A track gave 1.0 for a peak of 3.0, with no step missed |
| Saved between `apply` and `publish`, as the reference allowed | After a resume, records shifted ([1414](bugs/bug-1414-early-checkpoint-shifts-records.md)), and tracks lacked that step for good |

In the last case the library guessed, in two different ways, whether the solver was going to publish.

## Substeps

A step that isn't whole, and a second `publish`, now raise, and the error says how to number substeps. A code with substeps meets either at its first coarse step.
No loop in the released manual or examples publishes twice: a pause stands inside `apply`, a rolled-back step repeats only `agree`, and a resumed attempt can't publish its checkpoint's step.

Folding every `publish` into tracks was the other option. Replies that name one step would still differ, which breaks the first promise.

## `looking` at the last step

The library can't tell `looking or last` from `looking` alone, since both read the property and then pass `last`.

| Option | Verdict |
|---|---|
| Don't keep the step if `looking` was read as false | [The earlier rule](the-last-boundary.md). It punishes a correct solver, and Fortran doesn't define the order of operands at all |
| Keep it if the solver has bound something since | A guess. A solver that only fills a buffer, or has had no regrid, makes no call. Not built |
| **Passing `last` says that the objects are up to date** | Chosen. It is what the manual already asked for |

The price: a solver that tests only `looking`, against the manual, now shows stale objects at its last step, where it got a warning and no step.

## A checkpoint before `publish`

| Option | Verdict |
|---|---|
| A `publish` after `checkpoint()` raises | Exact, but it ends a sound solver's job at its first checkpoint |
| `checkpoint()` publishes the step itself | It would be collective, and the solver may still change its arrays. Not built |
| Guess from the last two gaps | Tried before, and undone: uneven publishing gave false gaps |
| Count the step as missed if the solver has published every other | It passes bug 1414's tests by itself. But tracks still lack the step, and an uneven solver's records still shift |
| **That, and the `publish` completes the checkpoint** | Chosen |

Such a checkpoint says that its step is unpublished, and names a folder. At the `publish`, each rank leaves its tracks and the records' schedule there, and a resume starts from those files.
So whether the step was published is a fact that the resume reads. An ordinary step does no work for this.

A solver on two MPI ranks had its only peak, of 9, at the step of such a checkpoint, and was resumed on three. The last release gave a maximum of 1, with one step missed. This one gives 9, with none.

If the job dies between the two calls, or the files are lost, the step is named as missed. For a solver that leaves some steps unpublished it is then taken as one of those, which is wrong only if the files were written and then all lost.

## Why tracks don't always travel in the checkpoint

We had meant to delete the files in which a plain `checkpoint()` leaves the tracks, and the mending of tracks whose files are gone. That is about 300 lines. Rank 0 can return the whole of a track only if the ranks meet, so one of three things must go:

| Give up | Cost |
|---|---|
| That a plain `checkpoint()` waits for no rank | The released reference promises it, and Abacus saves on rank 0 alone. Such a job would hang at its first checkpoint, since the others wait for rank 0 in their own exchange. Nothing can find that out at the start. A meeting with a time limit [was built before](tracks.md#checkpoints): it stalls such a job, and loses the tracks of one whose ranks are merely slow |
| That a plain `checkpoint()` keeps tracks | Every MPI solver that followed the released manual would lose them at its next resume |
| That the solver needn't say when all its ranks are saving | This is `together=True`, which exists |

So the manual and the examples now pass `together=True`, and C and Fortran have gained it. The files stay for the plain call. Stored checkpoints of earlier releases need their reader, their place in backups and the mending in any case, so only the writer's 60 lines could have gone.

If one call ever ends a step, it can also be told that a checkpoint follows. The files could then stop being written.

## What stays open

- A solver that passes no `last` still can't show its last step. Its trial in the fault campaign therefore keeps its excuse for `ended`, but only for an error that names the true last step and the cure.
- A plain checkpoint that is older than the 2 GiB of newer files still loses a `duration`, and says so ([756](bugs/bug-756-resume-loses-a-tracks-steps.md)).
