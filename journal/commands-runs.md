# Holding writes in runs

This design was replaced: see `commands-writes.md`. It runs at 61162b4.

At about 35 ms steps commands get 1% of the time, or 5 µs each at 2,000 a second. Timers in a running solver, on a busy
machine, found 37: every rank hashed, decoded, sorted and recorded each command, and indexed its patches for kernels that
don't need the index. A run now holds consecutive writes of one kind as columns, and a rank applies and records it whole.

| Who hashes and decodes | Result |
|---|---|
| The agent, with an object for each entry (7a0c0db) | 9 to 13 µs a command in a rank. What is not the write itself still took over half |
| The agent, in runs | 8 to 9 µs, of which half or more is the kernels and the copy on write. The agent pays 5 |
| The same on the ranks' cores, as upkeep | 1,940 a second, but charged 4.7% against 3.6, since nothing rations upkeep |
| The same, charged to commands with the agent's wakes | 250 to 830 a second, which is less than before |
| The agent if it has a core to spare, and otherwise each rank (chosen) | Below |
| The gateway, once for all | It would spare shared cores too, but changes the tree's messages. Not built |

A rank checks the first entry that it lacks against its own chain, and trusts its agent for the rest of that run. So the
mailbox has a checksum, and a read that a new epoch overtakes is discarded.

`python -m experiments.speed.confirm --nodes 2 --ranks-per-node 1 --spare --work 5 --mix storm --command-rate 2000
--duration 6`, and as each row says. Applied a second, in turn on a busy machine, at steps of 22 to 45 ms. The first two
rows have seeds 61 to 63 and 71 to 73; the others have the first three, from before other commands were kept in runs.

| | Before (722ad7f) | After |
|---|---|---|
| Two ranks, spare cores | 621 to 806 | 1,476 to 1,734; 806 to 1,035 if the ranks make the runs |
| `--shared` | 662 to 1,027 | 1,108 to 1,882 |
| Four ranks, two to a core (`--ranks-per-node 2 --work 2.5`) | 154 to 305 | 836 to 1,137 |
| The same, `--shared` | 213 to 252 | 311 to 463 |
| Sides a quarter as long (`BOXES=0.25`) | 599 to 915 | 1,370 to 2,109 |
| Four times as long | 178 to 311 | 392 to 656 |

Logs of 8,000 writes, made by the old code and by the new, replay to their checksums under both.

**The target is still missed.** A batch costs about 500 µs whatever its size, and there are ten a second. With
`LIVESTEER_VARIANT=debt:1` three runs applied 1,958 to 2,065, and a bystander's median wait rose from 119 to 161 ms to
180 to 190. One write alone, from cold, takes 100 to 200 µs longer than it did. Without Numba nothing was gained.

A first version gave every other command a run of its own, which made a parameter set cost 7 µs where it had cost 4.5.

## A storm that is kept up with costs more than one that isn't

While commands wait at the gateway, they come down in a few large messages. When they don't wait, each commit wakes every
agent, and that is upkeep. On shared cores, one run each, the whole charge was:

| Offered a second | Before | After | With an agent's taking of entries charged to commands |
|---|---|---|---|
| 800 | 4.3% | 4.7% | 3.2%, and 471 applied |
| 1,100 | 4.0% | 5.4% | 3.3%, and 788 applied |
| 2,000 | 3.6% | 3.7% | 3.3%, and 679 applied |

We took the last column, since the 5% comes before the rate. On shared cores it gives back most of the gain in the table above.

Charging every message starved a trickle. A wake costs about 250 µs, twenty a second is most of what commands earn, and
holding commands back doesn't lessen them. So a message of under 16 entries is upkeep, and so is one that finds shared
memory full. With `--shared`, three or four runs each:

| Charged to commands | Confirmed of 20 a second; p99 | Confirmed of 1,000 a second; whole charge |
|---|---|---|
| Nothing, before runs (700f844) | All; 90 to 101 ms | 592 to 636; 3.5 to 3.7% |
| Every message | 11 to all; 102 to 1,231 ms | 401 to 523; 3.1 to 3.2% |
| Those of 16 entries or more (chosen) | All; 95 to 104 ms | 479 to 532; 3.2 to 3.4% |
| Nothing | Not run | 749 to 779; 3.8 to 3.9% |

So on shared cores a storm still applies a fifth fewer than before runs. The last row is better, but once reached 5.4%.

`python -m experiments.speed.phases --placement shared --patches-per-rank 975 --load standard --load storm` found no cost
in the ranks that only a storm leaves uncharged. Its timed phases came to 4.5 ± 0.4% with 3.6 charged, and the standard
load's to 4.4 ± 0.6 with 3.1. Both include the timers' own cost.
