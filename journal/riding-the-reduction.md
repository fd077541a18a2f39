# Commands ride the solver's reduction

## The problem

On 64 machines of one core, four commands a second added 17 ± 5% and 10 ± 7% to the step. [Far](far-and-noisy.md) showed why: steering added 0.8 to 1.3 collectives to each step.
They came about equally from the vote on a single write, the vote on several, and the meetings after a refine's handler and its reaction. A write that changes the time step takes one more, which is the solver's own.

Two things must hold whatever replaces them. A command applies on all ranks or on none, with no promise from the solver, since [vouching failed](vouching-removed.md). And no step may use a `dt` from before a write.

## The solver's call

`end_step` takes a *function* that proposes the number. With a plain number, the library could neither put writes before the proposal nor ask again.
The function also gives the solver a place for the work that it used to do between `apply` and `publish`, since its last call always sees the state that is published.

| Other forms | Why not |
|---|---|
| A number, and a second reduction by the solver when an effect says so | That second reduction is one of the collectives to be removed, and a field with no declared effect gets a stale `dt` |
| The effect `"stop"` makes its own step the last | A log would then end a step sooner in one form than in the other |
| Requests come back in the result | A later handler in the same batch would run before the solver had seen them, which breaks a client's order |
| Requests go to a callback | It could fail after the vote, or read fields that later writes have already changed. A queue can do neither |

## The options

- **Run first.** A ballot finds an entry on all ranks. At the next boundary they write it, keeping the old cells, and then ask for the proposal. The reduction carries the outcomes. If a rank has failed, all take the write back.
- **Check first.** Each rank stages what it holds, the reduction carries the outcomes, and they write after it. Nothing is kept. A write that changes `dt` needs a second reduction. It is `experiments/riding/check_first.patch`.
- **The mix,** which was chosen. It runs first. Then each rank tries the newer entries that it holds, and asks for the proposal after each that has touched it. They stand if all ranks hold them and no proposal has moved. Otherwise they are taken back, and run first at the next step.

Far had two nodes of three cores, four ranks a core and 20 ms added to each collective, with four commands a second and no queries. It ran on eight cores of a virtual machine with 32 AMD EPYC cores, whose others were busy.
Each row is one run of `python -m bench apart --work 4.5 --collective-ms 20 --run ordinary=turns-standard:0/40`, and the first had 80 s. Steps took 320 to 337 ms, so the limit for confirmation, two steps and 100 ms, was 740 to 774 ms.
The standard load writes to a field that doesn't change `dt`. `inflow_changes_dt.patch` declares that it does.

| Design | Writes change `dt` | Collectives added to a step | Added, % | Status; its part for commands | Confirmed, median and p99 in ms |
|---|---|---|---|---|---|
| Run first | No | 0.00 | 1.5 ± 2.2 | 1.5; 0.6 | 557, 794 |
| Check first | No | 0.00 | 1.7 ± 2.6 | 1.3; 0.6 | 279, 448 |
| The mix | No | 0.00 | 0.8 ± 1.9 | 1.7; 0.9 | 256, 470 |
| Check first | Yes | 0.60 | 5.9 ± 2.5 | 5.0; 4.1 | 270, 497 |
| The mix | Yes | 0.00 | 2.6 ± 2.8 | 1.7; 0.8 | 513, 751 |

The intervals are too wide to rank the rows that have no collective, so the counts and the status decided. Check first loses the whole budget once writes change `dt`, and it also has to trust the solver's list of effects.
The prototype didn't stage a write on top of earlier ones, so it was a little cheaper than a sound one would be.

Run first alone doubles the wait, and just missed the limit. The mix costs 0.3 points more for half the wait. Writes that change `dt` still take two steps, and so lie at that limit.

A proposal may be a pass over every cell, which takes a few percent of a step. So the ranks vote how long it takes, and try only as many commands ahead as fit in 0.5% of a step. Below 50 ms they try none, since the next boundary comes soon enough.

## Each handler takes its own collective

The aim was one for a whole batch of handlers. That can't be had together with all or none.
A handler's own variables can't be taken back, and it may communicate. So no rank may start the second handler until it knows that the first has succeeded everywhere, and only a collective can tell it that.

| If the first has failed on one rank, and | Then |
|---|---|
| That rank stops | The others enter the second handler's collectives without it, and the job hangs |
| That rank goes on | The second has built on the first's half-made writes, which can no longer be put back. Its collectives may also meet the first's |

So each handler takes one, where it took up to three with its check and the new `dt`. Its check rides in the solver's reduction, and the meeting after it carries the proposal. Writes that follow the last handler wait a step, and ride.
Allowing one handler a step would have met the aim in words only, and would starve a run with long steps. Requests are the real cure, since any number of them take none.

## Series

A series moves its parameter at every step, by the least of the ranks' times. In `end_step` that first took two collectives a step, one for the time and one for the new `dt`, which is 12% on Far by arithmetic.
Now each rank sets the value by its own time first, and two words of the reduction show that the times were equal. Ranks whose clocks differ, and series that have a reaction, still take both.

## The cost of a write

`python -m experiments.riding.per_command` gives the CPU time of an `add` on one rank of 484 patches, with cold caches, on shared cores. Keeping the old cells took a block of NumPy calls for each shape of patch, and now takes one call of the kernel.

| The write covers | Alone, µs: before, after | Each of 12, µs: before, after |
|---|---|---|
| None of the rank | 487, 462 | 63, 60 |
| 16 patches | 969, 766 | 429, 287 |
| The whole rank | 6,157, 2,558 | 5,305, 4,020 |

A lone write pays about 400 µs for the code that a boundary with commands touches: the mailbox, the ballot's news, the batch and the receipts. No one function has a fifth of it. Twelve writes over the whole rank pay for fresh pages to keep their cells in.

A short loop then took built-in commands out of the code for repeats, pauses and monitors. It read 71 µs before and 61 after, for each of 12 that miss the rank. Equal runs differ by as much, so that is no measured gain.

## Against the targets

These ran after the budget had its own account for meetings. No host was quiet. The first had a load of 50 to 70 on its other cores. On the second, Far ran beside Desk and the host kept back 0.6 to 2 cores, so the benchmark marked Desk's rows unsound.

| Far, by turns | Host | Step, ms | Collectives added | Added, % | Status, % | Ack p99, ms | Confirmed p99, ms |
|---|---|---|---|---|---|---|---|
| Commands alone, 180 s | First | 348 | 0.00 | 2.2 ± 2.5 | 1.9 | 55 | 709 |
| The same, three runs of 50 s | Second | 387, 389, 366 | 0.00 | 4.0 ± 2.6, 2.5 ± 3.2, 4.9 ± 6.9 | 3.1, 2.8, 2.6 | 306, 113, 69 | 933, 632, 579 |
| The standard load, 50 s, all served | First | 355 | 0.00 | 2.1 ± 2.0 | 3.3 | 115 | 781 |
| Commands alone with the three calls, 100 s and 70 s | First | 384, 521 | 0.55, 0.67 | 3.9 ± 6.3, -0.9 ± 10.2 | 3.9, 4.4 | 69, 58 | 1,155, 1,185 |

No run added a collective to `end_step`. The limit of 2% for commands alone is not shown: no interval was narrow enough, and the second host read above it. Of the status, commands were 0.7 to 1.4 points, and the rest was upkeep and agents.
A solver of two ranks with the three calls and 20 ms collectives applied all 140 commands in each of two runs, with 0.41 added collectives a step. It added 4.7% in one and 6.7% in the other, which misses the 5%.
After a later change to that account, three runs added 4.1, 3.9 and 4.1%, with a status of 5.1, 4.4 and 5.4. The first two took only 135 commands. Meetings still filled most of the budget, and the third run showed an ack being held near its end.

| Desk at 25 ms, three runs of 20 s on the second host | Added, % | Status, % | Confirmed p99, ms |
|---|---|---|---|
| The standard load | 5.2, 5.2, 3.9, each ± 2 to 3 | 5.1, 4.2, 4.2 | 237, 182, 110 |
| 20 commands a second, of which 6 are refines and resets, beside the queries | 6.6, 5.4, 4.2, each ± 2 to 3 | 4.7, 5.9, 5.7 | 301, 144, 121 |
| 500 small writes a second | 5.1, 5.6, 7.2, each ± 2 to 3 | 4.2, 4.3, 4.4 | About 1,700 to 1,900 were refused |

So 500 writes a second is missed. Commands took about 2 points there, and the agents 1.4. With 20 commands a second, 11 and 40% of the queries went unserved in two of the runs.

## What went wrong

- The proposal was first asked for between a write and its reaction. It then saw a half-changed state, and one that copied the solver's value to a parameter erased the write. Generated solvers found this. It is no longer asked there.
- A request in a group ran its check again at its turn, where it could fail on one rank after the others had queued it. It now keeps what the check found before the vote.
- A parameter that only some ranks had set ahead made the ranks' digests differ, so they compared their values in four collectives, and would have withheld them. The digest is now taken before anything runs.
- A write's `where` could read diagnostics that the proposal makes, and saw the last step's or this step's, by when it had arrived. It now asks for the proposal first.
- The experiment that checks first hung at first, because only the ranks that a write touched asked for the second reduction.
