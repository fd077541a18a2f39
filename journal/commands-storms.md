# What a storm cost that nobody was charged

This describes commit 61162b4 or earlier. Much of that design was replaced: see [commands-admission](commands-admission.md).

Storms added 5.1 ± 1.0% to the step where other overloads added 3.5, with the same charge (`budget-aim.md`). Step times on a
busy machine scatter by ten points, so `python -m experiments.speed.phases` times the CPU in each phase of each rank's step, in
steered and bare turns. Figures are percent of a step, on one node, old and new in turn. They include the timers' own cost, so
only differences mean anything, and **none of them shows the step time itself**.

## Found

| Cause | Measure | Before | After |
|---|---|---|---|
| With a backlog, `looking` was true at every step, so the solver bound its arrays for nothing | Saltmarsh's part of the boundary, 8 to 11 ms steps (`--patches-per-rank 600`) | 0.85, 0.79, 0.85 | 0.48, 0.50, 0.45 |
| After a write to the water, Saltmarsh read every cell to find dt | The same, 25 to 34 ms steps (`--field level`) | 5.1, 4.2, 4.6 | 0.56, 0.48, 0.55 |
| | All steering in those runs | 8.3, 7.5, 8.3 | 3.5, 3.1, 3.3 |
| With a backlog, every reduction took in entries and carried a ballot | All steering, 8 to 11 ms steps (`--ranks 3 --placement shared`) | 5.9, 5.7, 5.4 | 4.9, 5.3, 4.7 |
| | Upkeep charged in those runs | 2.6, 2.6, 2.7 | 1.9, 2.0, 2.0 |

The second was our first suspect, but the benchmark never meets it: its storm writes `inflow`, which has no effect on dt. The
third was charged, as upkeep, which nothing rations. It arose only once other steps had stopped carrying ballots.

These explain about 0.4 of the 1.6 points at 10 ms steps, and less at longer ones. The rest is not traced. The storm's generators
and the log's syncs remain suspects (`bench-neighbour.md`), and so does chance: the gap was 1.6 ± 1.2.

**At 8 ms steps on shared cores a storm may still pass 5%.** After all three changes, two longer runs read 13 ± 8 and 6.1 ± 4.8 in
step time, of which 6.6 ± 6.0 and 1.3 ± 3.6 were in the stencil. Both were charged 4.1. Beside the second, the standard load read
2.8 ± 6.4 and was charged 3.7. Its timed phases came to 4.7 ± 0.4, against the storm's 5.3 ± 0.7, and its upkeep to 1.3 against 2.2.

## Ruled out

| Suspect | Reading |
|---|---|
| Cold buffers after a batch | The next stencil gained -0.3 to 0.2, in 13 runs |
| Another rank being slowest at each step | 0.01 at most, with three ranks |
| Page faults, or whole copies on write | No excess of faults, and no such copy |
| A message of entries waking the agent at each commit | Holding a backlog's messages 20 ms in the station left 4.7 and 5.3, against 4.7 and 4.9. Dropped |

## Charging for effects

Saltmarsh now measures only the rows that `on_edit` names, but other solvers will read everything. So after a batch with effects,
the solver's time from `apply` to `publish`, less its usual time there, is charged to commands.

- It is a cost of the batch, not of its commands. Spread over them, it would make a batch of one seem fair, and a slider's commands
  would queue without end. Batches with effects become fewer and larger instead.
- The ranks charge the least on any of them. The others' readings include their wait for the busiest rank's batch, which is charged already.
- It is charged no more than commands can save, 21 ms at short steps. Otherwise one remeshing of 200 ms would hold the next command
  for ten seconds. A storm of such commands can therefore pass the budget, as can one whose effects have a `react` function.

## Commands a second

`python -m experiments.speed.confirm --nodes 2 --ranks-per-node 1 --spare --mix storm --command-rate 2000 --duration 8`, seeds 41
to 43 in turn on a busy machine: 591, 648 and 787 at 8367375, and 964, 1,221 and 1,176 after. That includes cheaper upkeep, and a
larger share for the accounts, from other changes. Once a period had one ballot, a single run gave 1,700 at 35 ms steps.
The target of 2,000 is still missed.
