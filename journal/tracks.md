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
- Orders may take half of the budget by estimate. The ranks thin them only once they have run 4 s of the budget into debt, so that a hiccup costs no step.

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
A second pass over the same samples takes half to two thirds as long, so much of the rest is memory. Not tried: keeping each patch's statistic in the order of its cells until the patch leaves, and not reading static fields again.

`python -m bench table --case ordinary --load standard --load tracks`, scaled to two cores:

| | Step, ms | Status without tracks | With them | Their share | Served | Steps missed |
|---|---|---|---|---|---|---|
| A core each, 177x177, as for 500x500 on 16 cores | 107 | 2.2% | 2.6% | 0.7% | 100% | 0 |
| Four ranks a core, 250x250, as for 500x500 on 8 cores; 200 queries a second | 124 | 3.7% | 4.6% | 2.2% | 56% | 0 |

Added time by turns was 4.7 ± 1.9 and 2.6 ± 2.9, too wide to confirm the status. In the second row the tracks are kept and the queries yield, so the load is not served.

## What remains

- On a nested mesh the ranks meet at each step, to learn whether any finer patch has moved. A solver with no reduction then pays for its ranks' unevenness. At first that wait was taken for drift,
  which lengthened ballots to 74 steps and thinned nothing. It is now charged to the orders.
- A checkpoint must collect the shares. If the ranks have been seen to call `checkpoint()` unequally often, they save no tracks, and a resumed one counts its earlier steps as missed.
  A solver that saves on rank 0 alone, and has not yet done so when the first track is defined, ends with a `UsageError` or by the watchdog if its communicator is its own. Under MPI [the meeting times out](history-testing.md).
- Only mpi4py's communicator hands tiles over directly. Others broadcast from each rank in turn, which has not been timed at scale.

In the simulator, random faults found one real fault: after a checkpoint had sent tiles home, old routes still led into them.
Of 170 seeds with tracks, one fails the trial's test of life, seed 67. Its reductions take 2 ms of a 15 ms step, and a client's command is refused as `Overloaded` after the faults have healed.
