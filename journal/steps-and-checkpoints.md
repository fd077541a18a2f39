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

`looking or last` and `looking` alone both read the property and then pass `last`. Only what the solver calls in between can tell them apart.

| Option | Verdict |
|---|---|
| Don't keep the step if `looking` was read as false | [The earlier rule](the-last-boundary.md). It punishes a correct solver, and Fortran doesn't define the order of operands at all |
| Passing `last` says that the objects are up to date | Built first. A solver that tested only `looking` then showed stale objects as its last step, with no word |
| Keep it if the solver has set anything since | Gauges that are set at every step would vouch for a stale mesh. Not built |
| Keep it if the solver has set every object since | Gauges that never move would cost the step. Not built |
| **Keep it if the solver repeats what it does at a look** | Chosen |

The rank notes which layouts and fields the solver sets between reading `looking` and `apply`. After a false answer at the last step, the solver must set all that it has ever set after a true one, and one of those must be something that it has never set after a false one. Otherwise it gets the earlier rule: a warning, and no last step.
The ranks' verdicts ride in the reduction that `last` already has.

So the order doesn't matter to a solver that sets its layouts whenever something is looking, as the manual describes. It still matters to one that only fills a buffer, or sets a layout only after a regrid.
No rule can help that one, since its calls are exactly those of a solver that has left its objects stale. We chose the refusal over the wrong answer. `last or looking` always works, so the manual puts it first, and the checking mode warns if `looking` is read at the last step.

The rule is still wrong for a solver that sets its layouts `if looking or last`, and fills their arrays only `if looking`.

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

If the job dies between the two calls, or the files are lost, the step is named as missed.

At first a solver that leaves some steps unpublished was taken to have left that one out too. Its tracks then lacked a step and looked whole, where the last release had named it.

| Option for such a solver | Verdict |
|---|---|
| Name the step whenever no `publish` followed | Every checkpoint at an unpublished step would spoil the tracks of a resume. Not built |
| Guess from its last gap, as the last release did | It is wrong both ways for gaps of 3 and 4 |
| **Its next `apply` or `close()` leaves a file that says "not published", and no file means "missed"** | Chosen. An ordinary step does no more work, since a checkpoint already sends the next call down another branch |

The price is a step that is named as missed in vain, if the job dies between a checkpoint at an unpublished step and its next call, or that file is lost. This holds with `together` too.
The step doesn't count towards `every`, so that solver's records keep their steps. Each record by steps gets the gap, due or not, since any of them may have shifted.

**An earlier release's checkpoint** doesn't hold the fact, but it holds counts. If exactly one step since a record began is unpublished, and that one comes after the record's last due step, the resume takes it for the checkpoint's. That is wrong only for a solver that has left out just one step, within the record's last interval.
A run that f1502234 saved under MPI, and whose `every=3` record had shifted, now gave every due step.

## `every` counts step numbers

The rules above left three faults, all for a solver that leaves steps unpublished. Its records shifted if nothing said whether the checkpoint's step had been published, which an earlier release's checkpoint never says. And a record with one row listed a false gap after a resume.
They had one cause. The ranks counted `every` in calls of `publish`, so each row depended on all the calls before it. The gateways and the manual counted it in steps.

| Option | Verdict |
|---|---|
| Count a checkpoint's step whether it is published or not | A solver may save on one rank, and the ranks would then differ |
| Count calls of `apply` | It ends the shift. But the gateways can't tell what is due from that, and every idle step pays for the count |
| The next row is `every` steps after the last | A row still depends on the one before it, so one unknown step shifts all that follow |
| **Steps are cut into stretches of `every`, and the first published step of each is due** | Chosen. It is how `every_time` works, and what the released reference says: "so many steps apart" |

A solver that publishes every step sees no change. One that publishes each tenth gets rows 50 steps apart for `every=50`, where it got them 500 apart.
An unknown step now touches only its own stretch, and is a gap only if it was due. The guess whether it counts is gone, and so is the beat's state for that guess.

The solver reads `looking` before it names its step. So a record looks whenever the widest gap so far would reach its due step. A wider gap than ever puts that one row off by a `publish`, which we prefer to a lost row.
The gateways are told the greatest common divisor of the gaps. Without it, a solver that numbers its steps in fives got a false gap if a record was forgotten between a due number and the next step. One that publishes unevenly still can, at the last due number before the `forget`: that stretch then truly has no row.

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

- A solver that passes no `last` still can't show its last step. The fault checks no longer excuse that, and the one test of such a solver states what it must be told.
- A plain checkpoint that is older than the 2 GiB of newer files still loses a `duration`, and says so ([756](bugs/bug-756-resume-loses-a-tracks-steps.md)).

## What a tester found

A model that had not written the change tested it, and [reviewed its tests](review-steps-and-checkpoints.md).

| Find | Kind | It takes | Cause | Caused by this change | State |
|---|---|---|---|---|---|
| Stale objects are shown as the last step | Wrong answer | `looking` with no `last` | `last` was taken on trust | Yes | Fixed, as above |
| A client's missing argument ends the job | Ended job | A `noexcept` C++ handler | The library's exception could not pass | Yes | [Fixed](bugs/bug-720-longjmp-skips-destructors.md) |
| A handler whose call failed is `applied` | Wrong outcome | `catch (...)` in a C++ handler | It swallowed that exception | Yes | Fixed likewise |
| A fault trial failed on a `partial` outcome | A wrong check | A thin write to the nested mesh | Abacus's model lacked the new rule for gaps | No | Fixed in the model |
| A step is lacking with no gap, in 3 trials | Differs from an unbroken run | Uneven publishing, an early checkpoint, and a death before `publish` | Nothing says whether a `publish` was to follow | In part: the last release guessed for tracks | The step is named now. The shift is open, above |
| Records shift, in 8 trials | Differs from an unbroken run | An early checkpoint of release f1502234 | It doesn't hold the fact | No | Fixed for a solver that publishes every step |

What held:

- **123 trials under MPI, at the default budget.** Each had two tracks, two records and patches that change rank. It saved before or after `publish`, with or without `together`, was killed or ended, and went on with 1 to 3 ranks in a resume, a branch or a restored backup. 111 were exact, 1 named its missed step, and 11 are the last two rows above.
- **120 seeded simulator runs,** with three resumes each from early checkpoints, on flat and nested meshes and with one or three gateways. Every track was exact.
- **Six Fortran programs** that were linked with a C++ file, and three in C, with each order of `looking` and `last`. None showed a stale step, and a failed call in a Fortran handler failed only its command. Clang was not tried.
