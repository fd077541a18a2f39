# Testing the one call for the end of a step

A model that had written none of `end_step` tried to make it lose a confirmed command or answer wrongly, at the default budget. It found two faults, and both are fixed.
Neither was in a release. [The design](../docs/how-to/instrumenting.md#mark-the-end-of-each-step) runs built-in writes before the solver's reduction, and takes them back if a rank fails.

## The record check

This is [the earlier check](record-check-of-the-rules.md). Twelve clients work for 60 s while roles and ranks are killed, frozen and cut off, and a model of the solver judges all that they got back.
Each run then has two replays, and a resume with skips. Other work kept the 16 cores at a load of about 60.

Two runs used the checker unchanged, whose solver makes the three calls. For the others its solver called `end_step` and `on_access`:

- Its proposal was a weighted sum of every cell and parameter on each rank. After each step the ranks worked that out again, and compared it with what the call had returned.
  A *weak* proposal had only the parameters, so that writes could run ahead. A diagnostic was compared in both cases.
- Half of the writes of a number used `write`, most with `where`, `max` or `min`. With *failures*, `on_edit` raised on one rank for some writes.
- With *saves*, a checkpoint followed a third of the steps that had commands. With *both forms*, the solver changed between one call and three every 37 steps, and a replay or a resume often had the other form.
- The last three runs added requests, some of which one rank rejects, and schedules with large arrays. The solver's list of requests had to equal the model's, in the run and its replays.

| Seed | Gateways | Solver | Step, ms | Faults | Acks | Checks | Result |
|---|---|---|---|---|---|---|---|
| 7701 | 1 | Three calls | 20 | 21 | 826 | 62,615 | Clean |
| 7702 | 3 | Three calls | 20 | 23 | 834 | 53,101 | Clean |
| 7711 | 1 | A reaction, saves | 20 | 22 | 638 | 67,672 | Clean |
| 7712 | 1 | Weak, failures, both forms | 70 | 24 | 853 | 56,856 | Clean |
| 7713 | 3 | Shared arrays, a reaction, failures, saves, deletions | 60 | 30 | 1,003 | 53,317 | Flagged, only in its resume with skips |
| 7714 | 1 | Weak, lent arrays, failures, saves, both forms | 100 | 22 | 781 | 37,266 | Clean |
| 7715 | 1 | Weak, failures, saves | 60 | 23 | 602 | 42,747 | Clean |
| 7716 | 3 | A reaction, saves, both forms | 20 | 16 | 556 | 35,476 | Clean |
| 7717 | 1 | Lent arrays, failures | 4 | 22 | 429 | 72,404 | Clean |

The first four began at b0e5ad7d, the next two with the fixes below, and the last three at e6878425. No step had a stale proposal. On one rank alone, 57 writes failed. The solver got 235 requests, and 46 schedules had a large array.
A seed does not fix the timing, so the clean run of 7701 need not have met the rejected `cancel` that was flagged before.

**Seed 7713.** After the skips an alarm fired anew. Its entry had the last index, and ran before the four logged commands of its step, as `firings.py` means it to. The checker had taken a step's entries in the order of their indices.
With that one rule changed, the record is clean. The manual had not given this order, and now does. Seeds 7715 to 7717 were judged with the changed rule.

Eight lies were planted in each record, and 71 of the 72 were seen. The other moved a reply about a static field back by one step, at which the checker found it just as true.

## The two faults

Both were found by reading, and shown in the simulator. The manual tells a solver to work out its diagnostics in the function that proposes. `tests/races/test_diagnostics.py` has six cases, and all failed before.

**`where` saw diagnostics of a step that depended on timing.** A write that ran before the proposal tested the last step's values. One that ran ahead tested this step's.
A replay or a resume runs it before the proposal, so it wrote other cells, with the same outcome and no warning. A write with `where` now calls the function first, on the ranks that it reaches. That is one more proposal for each such write, and no collective.

The same rule for handlers and checks was not taken. It would double the proposals of every handler, and their author knows what they read, which a client does not. The manual said that they must work those values out first, and nothing checked that. [The rule has since been taken](#one-rule-for-diagnostics).

**A proposal of no numbers was not made again after a write was taken back.** The test for a proposal treated an empty list as none. So on a rank that had run a write ahead of the others, the diagnostics showed it a step before it applied.

## One rule for diagnostics

The warning left a wrong answer open. A handler, a check, a request's check or a reaction saw the last step's diagnostics or this step's, by when its command had arrived. After a failed command it could see a write that had been put back.
Of 24 new cases in the simulator, 20 failed. The other four are checks in a group or a schedule, which already came straight after a proposal.

Each rank now notes whether its state has changed since it last proposed. If so it proposes before a check, a handler, a `where`, or a command that has a reaction. That takes no collective.
A reaction thus sees the diagnostics from just before its command. To propose after the write would show the solver a state that the reaction has yet to repair, and for that reason nothing is asked while a series is owed a reaction.

The fear of doubling was right for handlers, and doesn't matter for the standard load. This is Saltmarsh with 600 patches on three ranks, counted on rank 0. It had the standard mix's 200 commands in 20 s, of which 16 were refines, and no queries.
The budget was 1.0. Each figure is from one run, on a busy machine.

| Step, ms | Proposals a step, before | After | CPU ms a step in them, before | After |
|---|---|---|---|---|
| 30 | 1.00 | 1.03 | 0.181 | 0.183 |
| 200 | 1.60 | 1.63 | 0.246 | 0.261 |

A request adds at most one proposal, and none if it runs ahead. A lone handler or reaction now takes two where it took one. A `where` takes none if nothing has changed, where it always took one. A test checks that the further time is charged to commands.

Two things were left out. To propose before `on_edit` would add a proposal to every write of a solver that has one, so the manual says that the rule doesn't cover it.
The step's regular proposal could be skipped if a check has just caused one. That would save 0.03 a step here, but that call also times the function and renews bounds.

## A contract for the hooks

That rule left out `on_edit`, `on_access` and the fields' functions. All three run before the proposal in a step whose commands come first, and after it in any other.
The worst case is an `on_access` that copies a diagnostic into a field. It runs once a boundary, so in a step with a write, replies named this step and held the last one's values.

| Option | Cost | Chosen |
|---|---|---|
| Propose before every hook | One more proposal on every rank in each step with commands, which is a sweep of the mesh in most real solvers. It doesn't cure `on_access`, whose copy would still lack the write | No |
| Call `on_access` again after each proposal | If it copies the solver's state into the array that a command has just written, it undoes that write | No |
| A contract, "independent hooks", that the checking mode tests | Nothing in an ordinary run | Yes |

The check runs the hooks, proposes, copies the fields, runs the hooks again and compares. It also asks each writable field's function on both sides of the proposal.
Before this, the checking mode proposed first, and so hid the fault. It can't see a hook that carries a diagnostic into a variable that is bound to no field.

## What else held

| Trial, with real processes | Size | Result |
|---|---|---|
| Questions about 43 fields that nobody had read, each just after a write to it: windows, lines, gathers, subscriptions, records and tracks, with pauses, regrids and killed agents | 2 runs, 190 writes, 437 values and 2,766 of a field in steady use | All were of their step and index, and none failed |
| The same runs, after a rank was killed | 20 questions | Fields in use came from the last step. Others raised `RankDied`, or with `last_kept` came from 34 or 40 steps before |
| Saltmarsh with lines, `where`, large arrays, refines, groups, schedules, forcings and pauses, and one crash and resume | 2 runs, 837 acks | A replay on three ranks had the run's checksum |
| A compiled solver's parameter and checkpoint, unsteered and in the checking mode | 13 pairs of declaration and value | 10 were alike in both. The other 3 were mistakes of the solver's |

An unsteered solver may assign 2 to a `bool`, which a steered one may not. Its checkpoint is then refused by a steered run, with an error that names the parameter.

Not tried: `end_step` in C or Fortran under faults, nested meshes, devices, branches, and more than five ranks.
