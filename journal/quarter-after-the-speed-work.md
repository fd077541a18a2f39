# What steering costs on 240 machines

## The questions

One machine can't answer these, since its wakes and packets are cheap and its hosts don't stall by turns.

1. Do a typical machine's ranks and agent take half of the CPU time that they took at a398f9ad, with the whole standard load served?
2. Does an agent with no client take a third?
3. Do live roles still drop links, and does service return after a fault?

A dozen machines come first, to try the scripts and to profile an agent on a real machine of one core.
There, with 32 ranks at steps of 770 ms, the agent took 1.7 ms of a bare step, in about ten wakes a second.

## The runs

The ranks ran on 240 virtual machines of one core, four to a machine, with 468,000 patches. Eight stations, three gateways and the clients had machines of their own.

```sh
python -m bench stage --ranks-per-node 4 --work 4 --faults "freeze:station:0 kill:gateway:0 freeze:agent:5" \
    --run ordinary=unwatched/15,turns/90,whole-gather/30,faults/32
```

Commit 4a9d544b ran first, and then a398f9ad, on the same hosts. A second, shorter run of a398f9ad followed. The second run of 4a9d544b [did not start](bugs/bug-1636-a-stages-second-run-finds-its-log-rolled-back.md), so each of its figures is from one run. No checked answer was wrong.

| Phase | Commit | Step, ms | Served, % | p99 of those served, ms | Ack p99, ms | Added, % | Status, % |
|---|---|---|---|---|---|---|---|
| By turns | 4a9d544b | 523 | **99.13** | **1,956** | 516 | 6.0 ± 5.7 | 3.7 |
| | a398f9ad | 541 | 99.91 | 1,331 | 335 | 7.7 ± 5.2 | 4.2 |
| | a398f9ad again | 630 | 100 | 1,516 | 198 | 10.5 ± 6.5 | 4.4 |
| Steady, 40 s | a398f9ad again | 643 | 99.84 | 2,218 | 342 | | 5.0 |
| Beside a gather of 4.9 GB | 4a9d544b | 575 | 99.43 | 1,451 | 405 | | 5.7 |
| | a398f9ad | 598 | 96.84 | 2,294 | 732 | | 7.3 |
| Among three faults | 4a9d544b | 584 | **98.85** | 1,491 | 330 | | **6.4** |
| | a398f9ad | 558 | 99.48 | 1,501 | 220 | | 4.6 |

**These hosts did not provoke the collapse that the limits' fixes are for.** On other hosts, at steps of 944 ms, a398f9ad had served 71%, and 36% beside a gather. Here it kept its links too. So this run neither confirms nor refutes those fixes.

## The answers

1. **No: about 0.83, and not half.** On the first 90% of the machines, ranks and agent took 4.6% of what the solver did, against 5.5 and 6.4% for a398f9ad. A seventh of the new steps were rests, which flatters it. Every steered step took the native step.
2. **No: two thirds.** An agent with no client took 0.175% of its core, against 0.26%. In bare turns it took 0.6 ms a step, against 1.5.
3. **No live link was dropped,** also beside the gather, and there were 0.91 to 0.95 answers for each query. Service was back 1.6 s after a station froze, 3.1 s after a gateway was killed, and 3.4 s after an agent froze for 3 s. The limit was 3.8 s.
   Four queries failed that did not need the frozen node, where none of a398f9ad's did. The older benchmark books its times by another rule, so they don't compare.

## Where the time goes

This is the phase by turns of 4a9d544b. By the count for 128 larger machines, the hardware needs about 0.9% of a step, and a query needs the next boundary and 60 ms. The limit for this size was not counted.

| ms after the release | Bare: half of the machines | 90% | The last | Steered: half | 90% | The last |
|---|---|---|---|---|---|---|
| The rest of `end_step` | 10 | 15 | 51 | 15 | 23 | 91 |
| The halo exchange | 28 | 43 | 99 | 35 | 58 | 135 |
| The stencil | 208 | 258 | 459 | 220 | 273 | 486 |
| The regrid, and arrival at the reduction | 297 | 340 | 524 | 309 | 355 | 556 |
| The reduction | 539 | 544 | 574 | 571 | 576 | 607 |

| ms of a core in a step | The first 90%: bare | Steered | a398f9ad, steered | The last machine: bare | Steered |
|---|---|---|---|---|---|
| The solver | 182 | 184 | 182 | 246 | 232 |
| `end_step`, for four ranks | 0.7 | **5.8** | 7.4 | 0.9 | 14.8 |
| The agent | 0.6 | **2.6** | 2.7 | 0.8 | 3.3 |
| The network, and other | 44 | **50** | 48 | 62 | 70 |
| Disk | 0 | 0 | 0 | 0 | 0 |
| Kept back by the host | 9 | 10 | 9 | 159 | 190 |
| Waiting for other ranks | 293 | 309 | 322 | 61 | 51 |

The long tail is about 200 ms. The last machines were hosts that other guests kept back, and they took turns: none was last in over a fifth of the steps.
A typical query waited 326 ms for the next boundary, 67 for later ones and 234 to return. The slowest 1% waited 229, 1,314 and 872.

## What stands in the way

- **Rests set the p99.** The run rested in 14% of its steps, though its status was 3.7% in the phase's second half. All 155 failures were stale replies. Neither of a398f9ad's phases by turns rested, but queries waited for later boundaries in its steady phase.
  We did not record why the run rested. The sensor [now reads high when stalls are as long as the slack](stalls-at-scale.md#what-is-left), which is the first suspect.
- **Frames were charged 2.3 points among the faults,** after the gather had ended, and the status was 6.4%. In a398f9ad they were charged nothing. The cause is not traced.
- **The network's work is as large as the ranks'.** Steering adds 5 to 6 ms of it to a core's step, which neither the sensor nor the figure above counts.
- **A loaded agent is no cheaper here,** though it took 0.73 of its old time on one machine. [No part of a rank's work is large](native-step.md#what-stands-in-the-way).
- **Acks miss their 250 ms,** in both commits.

## Wrong guesses

- That the 6.8 ms which an agent had taken of a bare step was what any idle agent costs at this size. With these hosts a398f9ad took 1.5. [Polling during supposed stalls](idle-agent.md) is the likelier cause.
- That cheaper steps would end the rests.
