# What is left of a step's cost and of the wait, on Apart

## The problem

The standard load should add 3% to a 100 ms step on Apart, and its p99 should be within 100 ms of the longest step. Release f1502234 added 5.5 to 6.6%.
**The wait met its target in traced runs, and the cost did not.** This entry covers the kernels and a rank's usual boundary. [The agent](lean-agent.md) has its own, and [the short way](short-way.md) came later.

All figures are from a virtual machine that other work kept busy, where a step's work took about 1.6 times as long as on a quiet one.

## Kernels

We recorded the layouts and questions of a run, and replayed them over arrays of the same size with cold caches. Builds took turns, and all gave the same bytes.
The kernels took 1,250 to 1,350 µs a core and step: windows of the whole domain 470, other windows 370, maxima 170, lines 120 and layouts 50.
A window of the whole domain visits each patch for five samples.

| Change, by itself | Windows' µs before | After | Kept |
|---|---|---|---|
| Less work for each patch: a guess that is checked once, joining in two dimensions, and one check of a stack whose patches are alike | 894 | 802 | Yes |
| Prefetching into the second cache, and not the first | 793 | 754 | Yes |
| Prefetching past the caches | 793 | 1,090 | No |
| No conveyor: each patch is copied in one tight loop, with the quicker guess | 893 | 1,266 | No |
| A list of all addresses, and then one flat loop (`experiments/views/address_list.patch`) | 883 | 824 at best, of which the quicker guess is about 45 | No |
| Working out only the samples near the rank's patches (`experiments/views/near_samples.patch`) | 712 | 709 | No |
| A conveyor four times as long, with that | 709 | 704 | No |

Together the two that were kept take a seventh off windows, and a tenth off the kernels. The in-band peer runs the same kernels.

**We guessed wrongly that instructions were the limit,** since a warm replay took four fifths as long as a cold one. But over half of the reading loop's samples are at its loads and prefetches.
Windows touch about 50,000 lines a core and step, and this host fetches one in 6 ns at best. So their floor is about 310 µs, and they now take 710 to 750.

## A rank's usual boundary

`experiments.speed.account` ran two builds on alternate ranks of one run.

| Change, by itself | µs a rank and step | Kept |
|---|---|---|
| The solver's hooks run with no context manager | 38 to 30 in `update_objects` | Yes |
| The ballot and the proposal are joined through memoryviews, and not by NumPy | 25 to 20 | No: ten lines for 5 µs |
| One flat function for a boundary that only answers (`experiments/speed/flat_step.patch`) | 856 to 782, with no commands and 89 ms steps | No |

The flat function keeps the audits and the CPU clock. It leaves out the checks of the proposal, the timing of it and of `on_access`, and the pace of answers. With those we expect 50 µs of its 74.
Only three steps in five could take it under the standard load, which makes 0.12 points on Apart, and 0.2 on Desk. For that, 45 lines would repeat every change of state in `Boundary` and `Presenter`.

The kernels' calls back into Python take about 110 µs a rank, spread over four fields, the bounds and the table. No function has more than 10 of its own, and we left them.

## The account

One traced run, with steps of 139 ms. So it has 1.4 times the queries of a 100 ms step, and the limits are scaled to that where they depend on the load.

| µs a core and step | Measured | Limit | What it is |
|---|---|---|---|
| The ballot, accounts and commands | 1,860 | 70 | A step with commands takes a rank 630 more than one without, and 37% have some |
| Kernels | 1,390 | 560 | |
| Their calls back into Python | 490 | | |
| The rest of `publish`, with `on_access` | 580 | 60 | |
| The agent | 1,160 | 770 | The kernel is 31% of it, Python 27, copies 20 and the cipher 13 |
| **All** | **5,490, or 3.9%** | **1,460** | The step lost 4.0 to 4.6%, and the status read 5.0 |

To reach 3% would take 1,300 µs more. The largest line is now commands, at about 930.
A later run was worse: 5,370 µs of a 119 ms step, or 4.5%, with a status of 5.5. Its p99 was 279 ms, and its longest step 265.

## By turns

No host was quiet enough to time Apart by turns. The new side has other work on commands and the budget too, and its agent still took all waits for slack. No answer was wrong.

| Case | Release f1502234 | Now |
|---|---|---|
| Apart, 70 s, side by side: step; added, %; p99, ms | 201 ms; 9.1 ± 11.0; 1,100 | 173 ms; 9.7 ± 11.9; 634 |
| The same at 800 a second: served, % | 55 | 50 |
| Apart on another machine, whose host kept cores back, three runs of 25 s: served, % | 33, 92, 99 | 45, 91, 52 |
| The same: added, % | 11.1 ± 3.9, 2.4 ± 3.9, 1.7 ± 3.3 | 1.5 ± 3.0, 4.5 ± 3.2, 2.6 ± 2.1 |
| Desk at 15 to 20 ms, three runs of 15 s: added, % | 4.3 ± 2.5, 4.4 ± 1.4, 2.4 ± 1.2 | 3.2 ± 0.5, 3.5 ± 1.0, 3.4 ± 0.9 |
| The in-band peer in those runs | 5.0, 4.5, 4.5 | 4.8, 4.1, 3.5 |
| Desk's p99 in ms, and the peer's | 51, 43, 39; 91, 40, 38 | 49, 38, 35; 50, 40, 35 |

So 800 a second within 5%, and 2% on Desk, are missed too. Desk's steps were shorter than the target's 25 ms, and its agent is half of the charge. Nothing here changes an agent that sends little on a plain socket.

## The wait

A trace followed every query of a run whose steps took 105 ms at the median and 180 at most. Its p99 was 215 ms.

| ms | All queries | The slowest 2% |
|---|---|---|
| Until the next boundary | 57 | 42 |
| Missing that boundary, as 26% did, and all of the slowest | 28 | 126 |
| From the boundary to the reply | 32 | 53 |
| That boundary's last rank had published after | 14 | 16 |
| Its last answer was at the station after | 23 | 31 |
| The gateways had sent its last reply after | 30 | 40 |
| The client had that after | 41 | 61 |

The wait for the next boundary alone has a p99 of 139 ms. Two later runs had p99s of 246 and 316 ms, with longest steps of 173 and 267. So the p99 was 35 to 73 ms over the longest step, and still 1.9 to 2.3 mean steps.
That first run had the leaner agent, and we have no such trace of the release, so this shows where the wait is and not a gain.

- Ranks leave the reduction over 14 ms, since those that have published begin their stencils, and each holds its core for 3 ms.
- A station, three gateways, the log and all forty clients share two cores, and a boundary's replies come all at once. Large records for clients took the largest single cost out of that. A gateway's 160 µs for a reply has no part above a fifth.
- We thought of foreseeing regrids, to send batches later in a long step. That would shorten the median. But the p99 is as much of queries that just miss a short step and then wait through a long one, so we did not build it.

## Earlier figures

Single ordinary runs of `python -m bench apart` at b24343f, with steps of 117 to 139 ms.

| Load | Served, % | p99 of those served | Added, % | Status, % |
|---|---|---|---|---|
| Standard | 100 | 241 | **5.9 ± 4.0** | 4.4 |
| With 1,000 recorded gauges and five tracks of 500x500, which missed no step | **22** | 1,517 | 3.9 ± 2.0 | 4.4 |
