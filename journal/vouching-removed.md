# Every write takes its reduction

**The problem.** `vouch_for_writes` [spared writes their reduction](commands-with-no-reduction.md), on the solver's word. After it, a client's write to an array that no longer fitted [ended the job](bugs/bug-946-a-write-ends-a-job-that-vouched.md),
and a checkpoint on one rank [hung it](bugs/bug-532-lone-checkpoint-after-vouching.md). The tutorial made the call.

| Option | Result |
|---|---|
| A lone checkpoint saves open fates as undecided | It cures the hang. But if the job then dies, no attempt ever learns whether the write was `partial`. Not built |
| Start a reduction of the fates in `apply`, for which a checkpoint waits | It cures the hang only if the other ranks wait inside MPI. Not built |
| A rank that can't write goes on, and the outcome is `failed` | The job lives, with the write on some ranks only. A resume can't repeat that, and so stops. Not built |
| Check in the ballot that each field can be written | The solver may set a layout between `agree` and `apply`. Not built |
| **Remove the call** | Chosen |

None of the first four lets all ranks reject a write. A rank learns that it can't write only inside `apply`, and the others must hear of that before they leave it. That is the reduction.

## What it costs

Saltmarsh ran on two nodes of three cores each, with 100 ms steps, 40 clients and four commands a second. There were three alternating runs of each, on a machine that others were using.

| Case | Served with it, % | Without | Charged to commands with it, % | Without |
|---|---|---|---|---|
| 24 ranks, private arrays, 400 queries a second | 94.8, 100, 100 | 100, 95.0, 100 | 0.57, 0.53, 0.53 | 0.97, 2.36, 0.80 |
| The same at 200 | 100 | 100 | 0.40, 0.33, 0.42 | 0.64, 1.07, 0.43 |
| 18 ranks, lent arrays, 400 | 100 | 100 | 0.61, 0.77, 0.69 | 1.06, 1.08, 0.98 |
| The same at 200 | | | 0.43, 0.47, 0.49 | 0.57, 0.77, 0.51 |

The 2.36 came while the host was noisy. In the first row, the p99 of served queries was 937, 493 and 652 ms with it, and 501, 885 and 308 without.
So queries lose 0.3 to 0.4 of their four points or so. With 128 ranks on four machines and Saltmarsh's own sockets, commands took 2 to 3.1% before vouching was built and 0.65 to 1.5% after. That was not measured again.

## What went, and what stayed

The ballot loses 32 words, and no receipt is amended after it is written. The call raises, with the cure, since one that did nothing would seem to do something.

A solver that vouched also got its tracks inside its checkpoint, and not in files that a lost machine takes with it. Removing the call would have taken that away, so `checkpoint(together=True)` keeps it. Saltmarsh passes that.

## Measured again, with the budget's other fixes

The standard load ran at four ranks a core on eight cores of a busy machine, in three alternating pairs. At 8f56213c commands were charged 0.7 points, and 91, 89 and 59% of the queries were served.
At 15bcfa7f they were charged 1.6 to 2.0, and 72, 69 and 78% were served. Other changes lie between those commits, and were not measured apart.

## Winning half of it back

That loss became [bug 1230](bugs/bug-1230-writes-take-the-queries-budget.md). We counted in each rank, over 20 s of the standard load with 85 commands. Each range is of two to five runs on a shared machine.

| | cdf9a99a | 8de789a1 | With shared votes |
|---|---|---|---|
| Commands' reductions | 0 to 3 | 99 to 105 | 60 to 63 |
| Of those: writes' votes | 1 or 2 | 63 | 37 or 38 |
| After a rank's first write to a function's array | 1 | 17 | 6 |
| For `refine`: its handler, its reaction and the clocks | 0 | 19 | 16 to 19 |
| A rank's CPU ms for answers | 54 to 58 | 54 to 57 | 51 to 54 |

We had suspected the controller too. But given the same eight runs' readings, the old and the new one ended within 0.15 of each other in savings. Settling the accounts has grown by about 0.06 points, in no one place.

These are alternating runs on a machine that ran nothing else. Every run served all queries.

| Queries a second | Commit | Commands, points | Query p99, ms | cdf9a99a beside it: commands | Its p99 |
|---|---|---|---|---|---|
| 400 | c3311119, before | 0.72 to 0.93 | 207, 336, 363, 545, 210 | 0.38 to 0.44 | 247, 202, 193, 191, 227 |
| 400 | 7b1540d1, after | 0.57 to 0.62 | 356, 357, 237, 216 | 0.41 to 0.47 | 214, 373, 323, 322 |
| 200 | Before | 0.34 to 0.40 | 188 to 217 | 0.21 to 0.25 | 178 to 245 |
| 200 | After | 0.29 to 0.37 | 195 to 236 | 0.23 to 0.26 | 207 to 230 |

One pair on a busy machine served 95.3% after, and 93.9% at cdf9a99a.

| Option | Result |
|---|---|
| Vouch again, and refuse a checkpoint that is not `together` | It would cost nothing, and bring back bug 946. Not built |
| Stage a batch's writes ahead, and then vote | `on_edit` would run before the earlier writes, and a sum that overlaps one can't be staged. Not built |
| Let commands gather for four steps | They would miss their own target of two steps. Not built |
| **Write on trial, vote once, and put back after a refusal** | Chosen. Unless a write is refused or 32 MB are overwritten, the solver sees the same calls in the same order |

## Whether anything else costs the standard load

The load ran on two nodes of 12 ranks and three cores each, in alternate runs on a machine with 32 cores. A *full* machine ran four such clusters at once, which doubled the steps to about 200 ms. There the load of 400 a second doesn't fit.

| Machine | Queries a second | Commands | | cdf9a99a | 39469359 |
|---|---|---|---|---|---|
| Idle | 400 | 4 | Served, % | 100 in five runs | 100 in five |
| | | | Their p99, ms | 330, 246, 332, 208, 190 | 476, 425, 195, 250, 211 |
| | | | Commands, points | 0.42 to 0.56 | 0.61 to 0.66 |
| Full | 400 | 4 | Served, % | 46, 75, 46, 80, 36, 64, 57, 41, 63 | 50, 60, 81, 59, 42, 73, 63, 71, 64 |
| | | | Commands, points | 0.54 to 0.83 | 1.00 to 1.57 |
| Full | 400 | None | Served, % | 71, 100, 90, 78, 100 | 87, 100, 100, 95, 97 |
| Full | 200 | 4 | Served, % | 100 in nine runs | 100 in eight, and 87 |
| | | | Their p99, ms | 329 to 503 | 390 to 1,325 |
| | | | Commands, points | 0.42 to 0.51 | 0.59 to 0.90 |
| Full | 200 | None | Their p99, ms | 421, 329, 392, 508, 383 | 374, 362, 392, 359, 348 |
| | | | Upkeep, points | 0.37 to 0.46 | 0.46 to 0.55 |

With lent arrays and a core for each agent, both served everything at either rate, in four runs on the full machine.

With no commands, queries wait no longer than they did. So their longer waits come from the commands' reductions: where 200 a second only just fit, 0.3 points more make steps share boundaries.
Those reductions keep a write all or none, and so they stay. Even so, more of an overload was served in seven pairs of nine, as [bug 941](bugs/bug-941-more-load-gets-fewer-answers.md)'s fix intends.
The slower acks that we had put down to the same cause were [an import in the client](bugs/bug-1431-first-write-waits-for-an-import.md).
