# Far and Noisy: slow links and busy hosts on one machine

## The problem

On 64 machines of one core, four commands a second added 17 ± 5% and 10 ± 7% to the step, while the status said 7. On one machine the same load fits the budget, because a reduction there takes microseconds.
Clusters are borrowed, so work on that cost needs a way to see it on one machine.

## What was built

| Part | How | Other ways, weighed and not built |
|---|---|---|
| Slow collectives | Each rank sleeps for 20 ms after each of Saltmarsh's reductions and broadcasts. The benchmark changes the transport from outside, so it times earlier releases too | Delaying the links themselves would also slow the halo exchange and the tree, and this kernel has no netem |
| Busy hosts | A real-time process on each core works for about 2 ms, rests for as long, and about three times a second works 5 to 40 ms longer | An ordinary spinning process gets a fifth of a core that four ranks share, and not half. Stopping the ranks by signals would miss the agent |
| Counting | Rank 0 walks its stack at each collective, and notes the innermost function of steering | A counter in the library would not exist in earlier releases, and would count only what the library knows of |

A real host takes the core from the whole virtual machine, so its guest sees no wait in its run queue. Here the ranks do see one. That difference was not measured.

## What they show

All runs were on a virtual machine with 32 AMD EPYC cores, with two nodes of three cores, four ranks a core, three gateways, and 100 s of turns. Three or four cases ran side by side, on cores of their own.
[The last section](#the-first-figures) has the figures of f1502234 under the standard load. It fails as it did on real machines.

| | 64 machines | Far | Noisy |
|---|---|---|---|
| The standard load served, % | 53, 75 | 43, 77, 79 | 37, 100, 100 |
| Acks' p99 | 19 to 25 s | Commands were refused | 11 s, or refused |
| Added, less the status, in points | 3.5, 9.5 (commands alone) | 0.2, 1.1, 1.0 | 8.5, 10.5, 12.4 |

The first Far and Noisy runs had a busy host, and their steps were longer. Far's steps took 380 to 410 ms at `--work 6`, which is longer than the 300 ms that was meant.

Far's 0.8 to 1.3 added collectives a step come about equally from three places: `applier._vote`, `applier.end_trial` and `verdicts.conclude`.

## Why the status read low

Delay alone doesn't explain it: on Far the status is right. So the load was taken apart on noisy cores, at f1502234 with `--work 3`, which gave steps of 360 to 435 ms.

| Load | Added to each collective | Added, % | Status, % | Collectives added to a step |
|---|---|---|---|---|
| None, as a control | 20 ms | -0.6, 0.0, -1.2, each ± 2.6 | 0.6 to 0.8 | |
| 200 queries a second | 20 ms | 5.2, 3.3, 1.6, each ± 2.6 | 1.9 | 0 |
| Four commands a second | Nothing | 5.3, 5.9, 6.1, each ± 3 | 2.0 to 2.1 | 0.8 to 1.2 |
| The same | 20 ms | 11.4, 12.9, 10.2, each ± 4 | 7.5, 6.9, 6.3 | 1.0 to 1.1 |

Commands cost about 4 points more than the status says, with the delay and without it. That is about 15 ms for each added collective. The delay's own 5 points are charged in full.
So what goes uncharged belongs to a collective on busy cores, and not to the link.

The likely cause is that a collective makes every rank wait for whichever core is stalled just then, and that the sensor leaves such waits out as a neighbour's doing. That was not traced in the sensor.
Queries read about 1.5 points low, which is within the interval. It would fit work that is charged by its CPU time, and takes twice as long on a halved core.

If so, no better estimate is needed for commands that take no collective of their own.

## The first figures

These are three runs of f1502234 on a virtual machine with 32 AMD EPYC cores, each of 100 s of turns, with four ranks a core.

| Case | Step, ms | Served, % | Added, % | Status, % | Collectives added to a step | Ack p99 |
|---|---|---|---|---|---|---|
| Far, four commands a second and no queries | 381 to 411 | | 8.2, 4.9, 6.8, each ± 3 | 8.6, 5.1, 6.1 | 0.8 to 1.3 | 14 s, 31 ms, 28 ms |
| Far, the standard load | 389 to 416 | 43, 77, 79 | 9.0, 9.3, 8.6, each ± 3 | 8.8, 8.2, 7.6 | 0.8 to 0.9 | Over 1% were refused |
| Noisy, the standard load | 692 to 888 | 37, 100, 100 | 17, 18, 20, each ± 9 | 8.1, 7.9, 7.9 | 1.5 to 2.0 | 11 s, or refused |

Both cases miss the 5%, because each batch of commands takes collectives of its own.
