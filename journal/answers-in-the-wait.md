# Answering while the ranks wait in the reduction

## The problem

At full size [the slowest host sets the step](where-the-time-goes.md#what-stands-in-the-way), and 4.5 of the 7.2 ms that a core spends in `end_step` come after the reduction's release.
Even the last rank to arrive waits about 30 ms in that reduction. We estimated that moving work into the wait could save three fifths of steering's cost.

**It saved about a quarter, on one machine and on 64, so it was not kept.** That is too little to reach 5%. It takes about 300 lines, and helps only where a reduction is slow.
The design is [a patch](../experiments/overlap/drafts.patch).

## The design

- The communicator offers `minimum_while`, which calls back before each read that might block. One that lacks it keeps the blocking way.
- A rank starts work only when all of its node's ranks have voted, and the last has had 2 ms to pass its part on. That rank wakes the others through a pipe.
- It then answers the batches that its node holds. Those answers are *drafts*, which stay in its own memory. The ballot still chooses the batches, so no query waits longer.
  After the release the rank copies the chosen drafts to its outbox, and answers whatever is left. It drops them all if it has taken a write back, or if the step doesn't end [the short way](short-way.md), as when a handler runs.
- The accounts that one ballot has voted are settled in the next one's wait, with the look at the memory limit. Every rank does so between that ballot's cast and its count, so they stay alike.
- Work that ends before the awaited message has come is not charged. Work that finds the message waiting is charged in full.
- With the option `again`, a waiting rank looks for new batches every 20 ms. Otherwise a node that arrives early answers most batches after the release.

## Method

The forms took turns of 12 steps within one run, between its bare turns, so they had the same hosts and load. The budget was raised to between 10 and 15%, so that most of the load was served.

```sh
export LIVESTEER_LANE=boundary LIVESTEER_OVERLAP=off,answers+accounts,answers+accounts+again
python -m bench apart --work 1 --collective-ms 20 --nodes 6 --node-cores 1 --slow-node 2.5 --budget 0.12 --out out --run ordinary=turns/120
python -m experiments.overlap.compare $LIVESTEER_OVERLAP out/*/timeline-*.npz
```

`--collective-ms` makes each rank sleep once its reduction has ended. Work in that sleep would delay nobody, which would flatter the design. So in the patch the root holds the result back, and a rank that is busy delays the way up or down.
The root is on the slow node there, which counts a little against the design.

The tables give ms for a core of the machine that arrived last, with 95% intervals. *Leaves* is the time from the release until its ranks have left `end_step`. *Release* is the time from its arrival to the next release.
The steps' own lengths are too noisy to resolve the gain, so the quarter is the change in those two, over all that steering adds to the step.

## On 64 machines

Row ran once, before the drafts were made in one call. It served 99.98% of the load, and no answer was wrong by its witness fields.

| | Steps | CPU before the reduction | In it | After it | Leaves | Release | The step |
|---|---|---|---|---|---|---|---|
| Bare | 343 | 1.1 | 2.1 | 0.1 | 9.8 ± 1.1 | 11.6 ± 0.4 | 288 ± 6 |
| Steered, with none of this | 98 | 4.0 | 2.0 | 10.0 | 30.6 ± 5.1 | 12.1 ± 0.9 | 317 ± 14 |
| Drafts and late accounts | 102 | 4.2 | 11.6 | 4.3 | 23.5 ± 3.6 | 12.2 ± 0.9 | 320 ± 12 |
| The same with `again` | 109 | 4.0 | 10.4 | 3.1 | 21.0 ± 3.5 | 14.4 ± 2.4 | 310 ± 12 |

Either form nets 7 ms of the 29 that steering added. The last machine was a slow one in a hot place: it sent 2.0 MB a step where the others sent 0.7, and its agent took 5.5 ms where theirs took 2.3.
It had 8 to 10 ms of CPU time to hide in a wait of little more than 12, so its ranks were probably often still at work when they were released.

## Each change by itself

These are rehearsals on eight cores of a machine whose other cores were overloaded. Compare rows only within a run.

| Run | Form | Steps | CPU in the reduction | After it | Leaves | Release | The step |
|---|---|---|---|---|---|---|---|
| The final patch | Bare | 322 | 2.0 | 0.1 | 9.6 ± 0.8 | 27.2 ± 0.9 | 271 ± 5 |
| | None of this | 75 | 2.1 | 6.3 | 35.5 ± 7.6 | 26.5 ± 1.3 | 302 ± 11 |
| | Drafts alone | 76 | 6.5 | 4.4 | 36.7 ± 8.2 | 30.3 ± 2.3 | 311 ± 13 |
| | Late accounts alone | 79 | 3.6 | 5.1 | 30.3 ± 5.3 | 28.0 ± 2.6 | 298 ± 19 |
| | Both | 73 | 6.6 | 2.5 | 21.5 ± 4.2 | 29.9 ± 1.9 | 286 ± 15 |
| Row's build | Bare | 193 | 1.8 | 0.1 | 7.3 ± 0.5 | 24.6 ± 0.8 | 240 ± 4 |
| | None of this | 60 | 2.0 | 6.7 | 29.4 ± 3.3 | 24.4 ± 0.9 | 279 ± 8 |
| | Both | 60 | 8.7 | 2.1 | 17.5 ± 2.3 | 28.3 ± 1.9 | 261 ± 11 |
| | Both, with `again` | 61 | 8.3 | 2.3 | 19.0 ± 3.0 | 27.4 ± 1.6 | 271 ± 10 |
| An upper bound | Bare | 116 | 1.7 | 0.1 | 7.1 ± 0.8 | 24.5 ± 1.1 | 226 ± 5 |
| | None of this | 53 | 1.8 | 5.1 | 25.8 ± 3.9 | 24.6 ± 1.3 | 260 ± 12 |
| | All answers are made and sent in the next wait | 51 | 5.0 | 1.1 | 14.6 ± 4.4 | 25.0 ± 1.5 | 240 ± 13 |

The bound nets a third. It ignores the step's commands, so it gave 2,537 wrong answers, and it makes every query wait a step longer.

Drafts alone gained nothing that we could see. In another run of the four forms, on a noisier host, the last machine left after 30 ms with neither, 27 with drafts, 25 with late accounts and 14 with both, each ± 4 to 11.
Two shorter runs with timers disagreed: with both changes it left after 42 ms in place of 33 in the first, and after 26 in place of 51 in the second.

| Other change | What it gains |
|---|---|
| A pipe wakes the ranks, which at first polled the board every 4 to 12 ms, also for new batches | Between two runs the mean core's CPU time in the reduction fell from 13.8 ms to 12.0 with `again`. The last machine's did not fall |
| No `again` | That 12.0 falls to 6.4, but the mean core's time after the release rises from 2.2 to 4.1 |
| One native call drafts all batches, so that they share arrays and answers about whole ranks | On the slow node drafts and the rest of the answers took 1.3 times the CPU time of plain answers, where they had taken 2.0 |

## Whether it is right

`python -m experiments.overlap.seeds 0 200` runs the simulator's generated solvers with this communicator, under commands, regrids, failing handlers and faults. All 200 seeds passed, with 32,000 replies.
They used 350 drafts, dropped drafts 780 times for a write that was taken back, and 1,600 times for a step that didn't end the short way.
With one of the three drops left out, 15, 2 and 1 of 40 seeds found a wrong answer: that for handlers, for writes, and at the end of the step. The real runs of the checked forms had no wrong answer.

The simulator also found that batches' numbers can leap, so that a list of all that were undrafted filled the memory. The patch bounds it. The project's other tests were not run with the patch, and nothing has checked that its status is true.

## Wrong guesses

- **That the wait was long enough.** Only the last machine's wait counts, and that is just the reduction's latency. The slow host stretches the work, and not the wait.
- **That moved work would cost the same.** It cost a tenth to two fifths more in all, for the wakes, and for a second pass through cold code to label the drafts.
- **That looking for new batches was cheap.** Every wake finds cold caches, so `again` took 3 to 6 ms more of a waiting core, to save it 1 or 2 after the release.
- **That what follows the release could all be moved.** The votes on commands must be counted before the solver goes on. Drafts can't be sent until the ballot has chosen them, so the agent's work stays after the release too.
  Steering's 2 to 3 ms before the reduction are not touched at all.

## A second look, under MPI

A later prototype of the native step drafted its answers in the wait too. On four ranks with reductions of 20 ms, drafts alone moved 23% of a rank's CPU time into the wait, and took the native step's saving from 38% to 66%.
That reopened the question. Drafts were to ship only if they worked through the public communicator, did no harm under MPI, and were charged truly.

The design would be small in the interface. The communicator already has `start_minimum`. A rank would start its ballot, answer the staged batches into its outbox without labelling them, and wait.
It would then show the labels only if the step had ended plainly, with the same applied index and the same batches, and answer again otherwise.

`experiments/overlap/under_mpi.py` measures the best that this could do: 150 µs of work that costs no more for being moved, and is never thrown away. Four ranks of MPICH 5.0 had a core each on one machine, and the forms took turns for 150 steps each.
The figures are the median µs from the last rank's arrival until all have left, in three runs through shared memory and one with that turned off.

| Arrivals | No answers | Answers after the reduction | Drafts inside it | `Iallreduce` with no answers |
|---|---|---|---|---|
| Together | 32, 30, 34 | 183, 179, 182 | 181, 179, 182 | 30, 28, 31 |
| One rank 2 ms late | 32, 33, 32 | 181, 182, 182 | 181, 182, 178 | 29, 31, 29 |
| Together, with no shared memory | 45 | 190 | 200 | 47 |
| One late, with no shared memory | 40 | 189 | 186 | 36 |

**Drafts hid nothing, so they were again not shipped.** They do no harm to speak of, but the step waits for the last rank. Its reduction is short, and makes no progress while it works. Early ranks could hide all of their answers, which shortens no step while the last one has answers too.

Charging them truly is as hard. A rank can't tell whether its draft has delayed the others, since a request that is unfinished afterwards may have been waiting for this very rank. Charged in full, drafts would cost the budget more than plain answers, by those that are dropped.
They gain only where a reduction takes far longer than the answers and goes on without the rank, as over Saltmarsh's sockets between busy machines. Nothing here ran on a real fabric, or on one that reduces in its switches.

## Not built

| Design | Why |
|---|---|
| The same with MPI's `Iallreduce` | The last rank can hide only the reduction's latency, which is far under a millisecond on a real fabric. Most MPIs also make no progress while a rank works |
| Taking entries in during the wait | It takes a rank 40 to 100 µs. The last machine's wait is short, so it would gain only if commands waited a step for it |
| Writing receipts in the wait | It takes 25 µs, and would delay every confirmation by a step |
| A thread of idle priority that works while the rank blocks | It would hold the interpreter's lock while starved, and would call the solver's functions from another thread |

## What is left, and is not worth much

`LIVESTEER_LANE=boundary SEALED=1 NODES=4 WORK=5 PAD_MS=0 python -m experiments.speed.account ordinary 400 60 4 1` sampled the unpatched code at 556 ms steps.
A rank there holds a sixteenth of the mesh, so its answers are far larger than Row's. We looked for savings that would change no behaviour, and found none above 2% of a rank's cost at full size.

| µs a step | | What could be saved |
|---|---|---|
| A rank's answers | 1,770 | Reading and sampling windows is 760. The CPU clock, which bills each question, is 130, and the audit of bounds 100 |
| Its commands | 900 | No function stands out |
| Casting and counting its accounts | 500 | The same |
| Its look at the memory limit, every 2 s | 120 | A cold look takes 500 µs, and would take 400 with no psutil. Looking less often, or once for the node, would weaken the guard |
| The agent's copy of large answers | 1,900 | Cutting them into portions needs the joined copy. Usual steps with under 6 MB go by the fast path instead |
| Its sealing and sending | 3,000 | About 300 is in libc under the cipher, probably for each record's new buffer. A buffer can't be reused while the transport may hold it |
| Its reading of batches, entries and beats, with the replies to those | 1,250 | [It is near its least](fewer-wakes.md#the-boundary-lane-was-already-near-its-least) |
