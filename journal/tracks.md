# Orders and tracks

**Problem.** Polling for a flood's greatest depth every 5 s left it up to 1.43 m too low, and a client that polled flat out saw 3.6% of the steps.
A [standing query](standing-queries.md) lapses with its gateway, so it can't serve either.

Figures are from single runs on three cores of a 32-core machine with a load of 12 to 30. Runs of one setting differed by up to 20%.

## Orders

A definition, track, record or alarm is a logged command, so all ranks begin it at one step and know when it is due with no vote.
Gateways learn the registry with the list of objects. Deriving it from the log would have needed a scan at each start, and fails where a restored log has lost entries that its checkpoint holds.
The price is that each change sends the whole registry up from every node.

- A gateway counts orders that are still in the pipe. Otherwise `forget("a")` and then `track("a")`, with no wait, would be refused though a client's commands apply in order.
- I first refused the name of any object's field. Saltmarsh's gauges have a field `peak`, so the most natural name for a track was refused. Only the order's own object counts now.
- Orders may take half of the budget by estimate. The ranks thin them only once they have run 4 s of the budget into debt, so that a hiccup costs no step. [Tracks and alarms are no longer thinned](firm-orders.md).

## Where a track lives

| Option | Why not |
|---|---|
| In agents or gateways | They die, and a track must miss no step |
| A field that moves with its patch | Solvers move their own patches, and regrids would smear it |
| One shared grid for each node | Ranks may be at different steps, and full shared memory would end one with SIGBUS |
| **Each rank's private tiles, which merge in any order** | A rank collects tiles as patches pass. So every 256 steps, if some rank has more unused tiles than used ones, they are sent to fixed homes |

Only the last was built. Ties go to the earliest time, so a step whose time goes back is left out. A duration is a sum with its rounding error kept beside it,
and equals `math.fsum` of its terms however they were shared out.

To read one, all ranks copy their tiles to shared memory at one boundary, and agents and stations merge those in bands of 1 MB.
Putting tracks in frames would have copied them at every step, and an ordinary answer can't hold 256 MB. A track of 354x354 came in 60 to 130 ms, at steps of 70 to 110 ms.
One of 4,000x4,000 on three ranks came in 1.8 to 2.3 s. It added 90 to 140 MB to each rank, and the gateway held up to two copies of 256 MB.

## What a step costs

`python -m bench.tracks --nodes 2 --cores-per-node 1 --patches 3900 --work 3 --side 354 --budget 0.5` puts as much on each core as five tracks of 500x500 do with 16 ranks on four cores.
The kernels' columns are percentages of all CPU time, by `perf`.

| | ms a step, on a core | Reading fields | Folding |
|---|---|---|---|
| A window for each track, folded row by row | 5.5 to 6.5 | 2.3 | 1.7 |
| One sampling for tracks of one grid, and routes into the tiles that last until the layout changes | 3.5 to 4.0 | 1.1 | 1.2 |
| Routes for whole cache lines, folded in vectors | 3.6 to 4.7, on a busier machine | 1.1 | 1.0 to 1.1 |
| Each slot's place in its array kept too (`experiments/views/tracks_kept_places.patch`, with `-DPF=1`) | 3.6 to 3.9 | 0.8 times the folding | |

I had guessed 2 ms. The last row was dropped, since its gain was within the noise. With tracks of 20x20 a core still pays 0.85 ms, for four ranks that each come to the work with cold caches.
A second pass over the same samples takes half to two thirds as long, so much of the rest is memory.

`python -m bench table --case ordinary --load standard --load tracks`, scaled to two cores:

| | Step, ms | Status without tracks | With them | Their share | Served | Steps missed |
|---|---|---|---|---|---|---|
| A core each, 177x177, as for 500x500 on 16 cores | 107 | 2.2% | 2.6% | 0.7% | 100% | 0 |
| Four ranks a core, 250x250, as for 500x500 on 8 cores; 200 queries a second | 124 | 3.7% | 4.6% | 2.2% | 56% | 0 |

Added time by turns was 4.7 ± 1.9 and 2.6 ± 2.9, too wide to confirm the status. In the second row the tracks are kept and the queries yield, so the load is not served.

### The floor, and one pass

On Apart, with 140 ms steps, five tracks of 500x500 took about 3 points. Only 11% of the standard load was served beside them, and they missed 3 steps.

`experiments/tracks/` times each stage inside Apart's 24 ranks, by CPU time. Variants take turns of four steps in one run, since the machine's load was 35 to 50.
Figures are ms a step for a core's four ranks, which hold 41,667 samples.

A core's samples lie in 80,000 cache lines of the four fields, since few fine cells share one. Their tiles are 33,000 more, without the times of extremes.
That is 7.2 MB, or 174 bytes a sample, and the solver's own step has left all of it cold. A bare loop that only reads those lines, from a sorted list and with prefetching,
took 0.79 and 0.40 ms. **So the floor is 1.2 ms, or 0.85 points.** It leaves out the writes, which are 16 bytes a sample for a duration and as many for each new extreme.

| | In all | Sampling | Routes | Folding | The rest, mostly Python |
|---|---|---|---|---|---|
| A column for each field and expression, then a fold for each track | 4.0 | 2.3 | 0.05 | 1.08 | 0.55 |
| Asking for 64 runs ahead, not 16; and for the times' lines too | 3.7 | 2.2 | 0.05 | 0.95 | 0.5 |
| Prefetching only to the second cache; and 96 routes ahead | 5.3 | 3.7 | 0.05 | 1.03 | 0.5 |
| One pass, 8 lines at a time | 2.8 | 0.12 | 0.09 | 1.84 | 0.7 |
| **That, with the times' lines asked for** | 2.5 | 0.11 | 0.08 | 1.57 | 0.7 |

In the one pass, each layout gets a list of the tiles' lines, with the cell of each sample. A step gathers a few lines' cells from every field, works out the expressions and folds them,
all in the first cache, while it asks for the next lines. Its 1.57 ms include the reading, and are 1.3 times the floor. With 2, 4, 6, 12 and 16 lines at a time it took 2.0, 1.84, 1.67, 1.53 and 1.69, so it takes 12.
In two more runs the final code took 2.48 and 2.51 ms, against 3.62 and 3.89 by columns.

Keeping the places had gained nothing by itself, and I had concluded that the time was all in reading the fields. But the columns were 2.7 MB of cold memory too.

Columns remain for lists of patches, strided and device arrays, the solver's own functions, fields of unlike staggering and dear expressions.
With scattered patches a rank uses few samples of each line. The floor is then 1.9 ms, and the pass took 4.1 against 4.7.

**A cost that short runs had hidden.** The first sweep comes at step 256, and took 190 ms of each core, which is about all that orders may owe. Over Saltmarsh's sockets each rank had broadcast its tiles to all the others.
A communicator may now offer `send_parcels`, and Saltmarsh's passes them on by powers of two. A sweep takes 55 ms, or 0.2 ms a step. Never sweeping small tracks would, by estimate, cost as much in larger snapshots.

**The target is still missed on Apart.** One run of `python -m bench apart` on a quiet machine, at b24343fa:

| | Step, ms | Served | Added | Status | Of that, orders | Gaps and missed steps |
|---|---|---|---|---|---|---|
| The standard load | 139 | 100% | 5.9 ± 4.0 | 4.4 | | |
| With the gauges and tracks | 117 | 22% | 3.9 ± 2.0 | 4.4 | 2.4 | 0 |

The load's 4.4 points and the floor's 0.85 already pass 5. With orders as they are, the load would have to take about 2.5.
On the busy machine, two runs of a third of that size, with steps of 121 and 125 ms, charged orders 2.7 and 2.8. That is over their half, so tracks missed 57 and 63 steps, and one run's gauges had a gap.
Commands then waited 8 to 14 s at the 99th percentile.

Not tried: not reading a static field again, which would save a sixth of the lines, but would trust it between its audits.

## Checkpoints

A solver may call `checkpoint()` on only some ranks, and rank 0's bytes must bring back a track if all have called it. No rank can tell one that is late from one that will never come.

| Option | Verdict |
|---|---|
| The ranks meet, and collect the shares | Built first. A client's track ended a job that saved on one rank |
| They first find out, within 10 or 60 s, whether all have come | [Built second](history-testing.md). It stalled such a job, and only MPI's messages can time out |
| Rank 0 collects at every step | That is a sweep a step. Not built |
| Shares follow at the next boundary, or go up through the agents | A job that ends just after its checkpoint loses them, as does one whose agents are down. Not built |
| **Each rank writes a file in the run's folder, and the checkpoint names them** | No rank waits for another. But the checkpoint no longer stands alone, and nothing says which ones the solver keeps, so the files have a limit |

Where the ranks meet anyway, at the end or after `vouch_for_writes`, they still collect the shares. Backups and branches carry the files. A resume takes every share or none,
since any rank may have held any place, and then names the steps that are missing.

The new tests found two faults. A duration that was resumed without its past also lacked the first new step, and didn't say so. And a slow disk let an older checkpoint's clean-up delete a newer one's files.

## What remains

- On a nested mesh the ranks meet at each step, to learn whether any finer patch has moved. A solver with no reduction then pays for its ranks' unevenness. At first that wait was taken for drift,
  which lengthened ballots to 74 steps and thinned nothing. It is now charged to the orders.
- A resumed track lacks its past if some rank didn't call `checkpoint()`, or if a machine was lost with its own copy of the folder. A test that is expected to fail has the first.
- A communicator with no `send_parcels`, as those of C and Fortran are, still broadcasts from each rank in turn. No sweep has been timed with more than 24 ranks.

In the simulator, random faults found one real fault: after a checkpoint had sent tiles home, old routes still led into them.
Of 170 seeds with tracks, one fails the trial's test of life, seed 67. Its reductions take 2 ms of a 15 ms step, and a client's command is refused as `Overloaded` after the faults have healed.
