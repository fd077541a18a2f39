# Closing is recorded

This is the design of format 3, which still governs its logs. [The last boundary](the-last-boundary.md) has replaced it.

`close()` applies commands after the last `publish`, at the same step. Until format 3 the log could not tell them from that step's others.
Their outcomes now say `closing`.

| The run goes on from | Closing's commands |
|---|---|
| After `close()` | Are in the checkpoint |
| Just before it | Move to the next boundary, ahead of its actions |
| An earlier step | Apply last in that step's `apply`, after the actions that its time made due |

## Where another attempt applies them

The run did: `apply`, the solver's work, `publish`, more work, `close()` with its commands, and then a checkpoint. The commands fall after all work of that step and
before the next step's. The library has control there only in `close()`.

**No rule is exact for every attempt.** Take two solvers that are one program with two last steps. Both read a field after `publish`. One closes at the step, and must
read it without the commands. The other goes on, and its next step must have them. Their calls are the same until `publish` has returned, and the next call comes
after the read in one and after the step in the other. So whatever the library has done by then is wrong for one of them. Comparing states would not
help to report it: the solver's own arrays are unseen, and many solvers don't repeat to the bit.

**So an attempt does what the run did.** If the run ended there, the commands wait for `close()`. If it went on, they are the last that `apply` runs. That makes the
replay of a run's only attempt exact for any solver. Every other case is known to the library when it happens, and it says so: a warning, and for a resume the
mark `early` in the history. The log sets that mark when the resume begins, so it needs no receipts, and invalidates no checkpoint.

| Tried | Why not |
|---|---|
| Always in `apply`, as 8e7a9b2 did | The plain replay of a finished run is silently wrong for a solver that works or reads after `apply` |
| At the end of `publish` | Solvers read parameters, and take fields back, after `apply`, so writes were lost (bug 267). It is kept for an object that is declared only then |
| In `close()` only if the solver was seen to work after `apply` (the mark `late`) | Reading leaves no trace (bug 268), and an effect that changed nothing counted as work |
| Marking `early` by revisions from the ranks | Weighed only. Revisions count as forks, which refuse older checkpoints, and thousands would overrun the receipts' ring |

### Three more rules, tried in code

A solver adds its timestep to a level at each step, and `close()` sets that from 1 to 0.25 at step 30. One kind saves the timestep, and changes it on an effect. The other also reads it as it starts. These are the levels at step 40.

| Resumed from | Rule | Command's step | Saves it: run, replay | Reads it: run, replay |
|---|---|---|---|---|
| Before `close()` | Moved, as now | 31 | 33.25, 33.25 | 33.25, 33.25 |
| | Applied as its parameters are declared | 30 | **33.25, 32.5** | 32.5, 32.5 |
| After a `with` block | A replay gives the effects at once, as now | 30 | **33.25, 32.5** | 32.5, 32.5 |
| | It holds them back a step | 30 | 33.25, 33.25 | **32.5, 33.25** |

The first new rule keeps the step that the client was told. But it turns a move, which the history shows and every replay repeats, into a replay that differs, and it can serve only parameters. The second moves the error from one kind of solver to the other.
Noting whether a resumed solver reads the parameter would not tell them apart, since one may read it and then load its saved value.

The third made a resume from an earlier step leave the commands to `close()`, as a replay does. A resume that ends at that step again became exact. One that goes on would get them a step late with any solver, where it is now exact unless the solver
uses them after `apply`. Such a resume is nearly always meant to go on. None of the three was kept.

Two designs would be exact. `close()` could apply nothing, which loses acked commands from every run's result. Or solvers could make a new call before each step, which helps none that exists, and asks more than writing the checkpoint after `close()`.

**Cost.** A replay that goes past the run's end gets them a step later than 8e7a9b2 gave them. The present rule was once taken back for that. It won this time because
such a replay has no run to match, says what it did, and equals a resume from before `close()`. And the other continuation can still be had, by closing the replay and going on from its
checkpoint, whereas the old rule left no way to the run's own result.

## Effects

They must reach the solver before its next step, so `close()` returns them. Giving them to the resumed run as well would regrid twice. Giving them only to
the resumed run would leave one step with a stale timestep, and a replay could not match both a solver that saves its timestep and one that works it
out at its start. So a checkpoint carries only those that no call has returned.

## Time

One allowance of 8 s covers sealing, fetching, lost arrays and saving. If no gateway answers, the ranks apply what any node has staged, or rank 0 can read from the log itself. Only committed
entries are staged, and the ranks compare hashes first. If the log refuses, because another attempt has begun, they apply nothing.
