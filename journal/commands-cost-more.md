# Why version 0.4.0 charged commands more

Alternate runs of `python -m bench apart --work 2 --run ordinary=turns/40` showed it, on one machine of 32 cores. The first run of a398f9ad waited 94 s in all for its host's processors, and no other waited 1 s.

| Commit | Step, ms | Served, % | p99 of those served, ms | Added, %, each ± 2 or more | Status, % | Of that, commands |
|---|---|---|---|---|---|---|
| a398f9ad | 136, 111, 109, 103 | 76, 100, 100, 100 | 787, 335, 319, 290 | 5.6, 2.6, 3.2, 2.6 | 4.8, 4.4, 4.3, 4.4 | 0.9, 0.7, 0.5, 0.6 |
| a08f7fa5 | 105, 111, 124, 123 | 100, 95, 88, 99.5 | 305, 433, 769, 350 | 3.3, 4.9, 3.5, 3.2 | 4.9, 5.3, 5.3, 5.2 | 1.0, 1.2, 1.2, 1.1 |

The load only just fitted before, so half a point more for commands was enough for refusals.

## The cause

**Two guards made a write that reaches a rank about twice as dear there.** Nearly every write of this load reaches some rank, and the budget charges what the slowest rank spends. So a mean over the ranks hides most of it.

A model profiled both commits at once, on four ranks of Saltmarsh that held the whole mesh and got the standard load's commands. A profile hook in C summed the time by function. It adds about half to every figure. Each rank was reached by 0.11 writes a step.

| µs a rank and step | a398f9ad | 0.4.0, before the fix |
|---|---|---|
| Copying and comparing the other fields around the proposal, for a write that runs ahead ([bug 1706](bugs/bug-1706-taken-back-write-leaves-a-trace.md)) | 0 | 25 |
| Watching that `on_access` doesn't undo the write ([bug 2224](bugs/bug-2224-hook-that-refills-some-cells.md)) | 0 | 28 |
| The solver's time in all calls of `on_access` ([bug 1701](bugs/bug-1701-write-after-a-regrid-lands-on-another-patch.md)) | 36 | 44 |
| Checking, staging and making writes and sets, with their undo, less the watch | 49 | 62 |

The second column's core was about 15% slower, which explains most of the last two rows. So the guards added about 480 µs to each write that reached a rank.

**The first guess was wrong.** It was that parameter sets, and the further calls of `on_access` after them, were to blame. Those calls find the caches warm, and Saltmarsh's returns early. The measured loss of writes doesn't show, since the load's writes lose nothing. The undo was there before.

## What was done

- Both guards now compare the cells in place, with no second copy. They ask for each array once on each side, and use no generators. The test for a slow field's function reads the thread's clock, which takes four system calls, only once the wall clock has raised a suspicion. They catch what they did, and their tests are unchanged.
- [Every command costs every rank less](cold-commands.md), which pays for most of what the guards still cost.

Nothing can replace the copy of the other fields. A digest would show that the proposal had changed them, but could not put them back.

## What it won back

The same profile was run at once on the commit of the guards' fix and the one before it, on two cores and both ways round.

| µs a rank and step | Before | After |
|---|---|---|
| The other fields, less the proposal | 35; 28 | 17; 27 |
| The watch | 39; 32 | 11; 18 |

That alone was not enough. One run of `python -m bench apart --node-cores 1 --work 2 --run ordinary=turns/30` each, on four cores of a busy machine, charged commands 0.7% in a398f9ad, 1.1% before the fix, and 1.2% after it.

With the other changes, these are alternate runs of the same command, of 25 s each. The machine had twice as much work as cores, so both commits refused queries, and the runs say nothing about service.

| | a398f9ad | Now |
|---|---|---|
| Served, % | 52, 45, 64 | 77, 71, 65 |
| Charged for commands, % | 1.2, 1.3, 0.8 | 1.2, 1.2, 1.3 |
| The mean rank's time in commands, µs a step | 147, 169, 128 | 128, 147, 151 |
| That of the rank with the most in each period | 237, 280, 188 | 284, 278, 304 |

So the mean rank's cost is back where it was. **A rank that a write reaches still pays about a fifth more,** for the guards.

Two more pairs ran later, on a machine that was less busy, with all of this version's other work on speed.

| | a398f9ad | Now |
|---|---|---|
| Step, ms | 100, 96 | 124, 97 |
| Served, % | 96, 92 | 100, 100 |
| Charged for commands, % | 0.8, 0.9 | 0.9, 0.8 |
| Status, % | 5.5, 5.7 | 5.2, 4.8 |

These nodes have one core each. The first table's runs, with three, have not been repeated.
