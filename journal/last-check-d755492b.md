# The check of d755492b

A model that wrote none of the product wrote `python -m experiments.final_check`, with its own solver, clients and judge. It takes about four minutes on five cores, draws a fresh seed, and exits with 1 on a violation.
**No answer was wrong, no acked command was lost, repeated or reordered, and no run hung.** It found [one stray traceback, and one way to be slow](#findings).

Three runs go at once. Each has three gateways with etcd, two stations and three nodes in network namespaces, and four busy clients.
The solver is in mpi4py, with 70 ms steps. Its patches split and move, its triangles are refined on some ranks only, and now and then a rank forgets its ghost flags. Each restart is by `livesteer tend`, on another number of ranks from 3 to 5.
The runs are an **ordinary** one, a **lending** one, and a **drifting** one that never calls `agree`. In the table below, the last two had a budget of 50%. [All now have the default](review-restored.md).

There are 28 kinds of fault. Roles are killed or frozen, singly and all together. Hosts are cut off, links are cut one way, and a link between log members stays cut while all three are killed.
A gateway returns with an old or an empty disk, each kind of host is lost and replaced, and ranks are killed or frozen.
Each run then has a fault during a pause, a crash with a restore from a backup, a resume from a checkpoint that only some ranks took, a clean end, and a branch.

| Product | Seed | Faults | Acked commands | Replies | Result |
|---|---|---|---|---|---|
| Soon after bd9277d3 | 690889 | 69 | 1,400 | 33,824 | Sound, once the judge was corrected |
| ffd57851 | 929294 | 71 | 1,566 | 33,230 | One traceback |
| d8e16608 | 332012 | 80 | 1,579 | 33,612 | Sound |
| 77a1c30b, with `LIVESTEER_LANE=both` | 662412 | 79 | 1,487 | 27,230 | Sound |
| c13bbcaa | 207360 | 81 | 1,587 | 35,872 | Sound, once the judge was corrected again |
| d755492b | 618422 | 83 | 1,609 | 33,990 | Sound |

## What is promised, and how it is checked

After each sound run, 32 violations are planted one at a time in a copy of its record. The judge must find each under the right promise, and has every time.

| Promise | What the judge compares | Planted |
|---|---|---|
| A reply or a gather is of one step, or names what it lacks | Every value, expressions included, against a model. A mask may cover only the cells of ranks that are named. A sum over doubled cells is right or refused | 4 |
| An acked command is logged once, and a refused or withdrawn one never | What was sent, and each outcome that was told, against the history after the restore | 4 |
| It applies once, to all of its target, at one step, and a schedule at its own | Each rank's sums at each step of each attempt, against commands that don't commute | 3 |
| One client's commands apply in order | The order of the calls against the log's | 1 |
| A client sees its confirmed commands and never goes back. No command applies before a step that its sender saw | Each client's timeline | 2 |
| A subscription goes on until the run ends | The order of its updates, and the last one's step | 2 |
| A parameter follows its series | Its value on each rank at each step | 1 |
| A track is the same to the bit after a resume, or says what it lacks | Every sample of `max`, `first` and `duration`. No more steps may be lacking than it admits, and no share may be lost if all ranks saved one. It must be the newest track of its name, by its order's index | 6 |
| A record lists its gaps, and keeps what it has shown | Every row, and the last series against all earlier ones | 3 |
| An alarm fires once, at the first step beyond its limit | Its step, value and action, with a fault just as it falls due | 2 |
| A pause stands, and `advance` takes so many steps | The steps of a reply and of a command | 1 |
| A branch is the run without the skipped command | Its fields and tracks against the model | 1 |
| The simulation never waits | No step takes 1.5 s, though steering is frozen for 3 s | 1 |
| Faults cost only time, and restarts need no person | Every gateway is well within 40 s, and no sound request is refused for good | 1 |

**Not checked:** the 5%, recovery times, power cuts, HTTP and WebSocket, points, vertex fields, nested meshes, spares that `tend` calls in, and more than three nodes.
An ordinary run's tracks missed up to three quarters of their steps on these crowded cores, and said so. So the exact comparisons after a resume are mostly from the other two runs.

## Findings

| What was seen | Cause | State |
|---|---|---|
| A waiting log member printed `InvalidStateError`, and went on | A relayed question ended just as aiohttp's wait for it ran out | Fixed in 77a1c30b, with a test |
| With no `agree`, uneven ranks and triangles that change, a client saw 11 steps in 20 s, against 369 with a fixed mesh. Commands took 46 steps, even with a budget of 50% | Probably the audit's wait for slow ranks is booked as a fetch. Answers and step time stay right | **Open.** `python -m experiments.final_check.drift` saw 15 steps against 452 at 1d026a95. Its answers fell from 788 to 13 at d755492b, and are back at 875. See [the audit](audits.md) |
| Acks stopped for 14 and 18 s when a log host was lost while another member was still rejoining | Two of three members were out. The status had called the run well, since it names a member only after 5 s | A limit. Nothing was lost |
| Acks waited 4 to 17 s when two or three members were killed, of which they were down for 3 s at most | The log is founded again from the furthest disk | A limit. It does reopen with one link cut |
| A few replies were partial after a gateway or a station was lost, though every node was alive | Not traced | Each named what it lacked |

**The judge's own mistakes.** It first expected a schedule that arrives after its step to run late, and the product rejects it. It also took three proper errors for faults: a dead rank, an ended run, and doubled cells.
It now requires that rejection, and accepts a complaint of doubled cells only if the solver had made that slip.
Seed 207360 then paused on such a step, and two true complaints were called false, since a step is traced only after its pause. The same record passes now.

## The check of a0e01cf to e07c1bb

A model that wrote none of the product ran `python -m faults` three times with new seeds, on one machine whose load was 40 to 90 on 32 cores.
**No acked command was lost, repeated or reordered, and no answer was wrong. But trials failed on service, and `abacus-timers` still fails at the default budget.**
[The check before](last-check-8e48277.md) was of the last release.

| Product | First seed | Trials | Faults | Replies checked | Failed |
|---|---|---|---|---|---|
| a0e01cf | 538311 | All 63 | 2,012 | 659,221 | 5 |
| dc5e08b | 943268 | All 64 | 2,119 | 690,105 | 1 |
| e07c1bb | 473034 | 32, six at a time | 982 | 319,069 | 5 |

Changes after e07c1bb were not checked in this way. They include how long a gateway holds a query before the next frame.

### The promises

| Promise | What is checked |
|---|---|
| A reply is of one step, or names what it lacks | Whole replies against a replay or a model, and the pieces and gaps of partial ones |
| An acked command is logged once, and applies once at one step | Each ack against the log, and each outcome against the ranks' own traces or a replay |
| A refused or withdrawn command never applies | The log has none, and nothing that no client sent |
| One client's commands apply in order | Indices and steps |
| A client sees its confirmed commands, and never goes backwards | Each client's own timeline |
| No command applies before a step that its sender saw | Python and WebSocket clients, across resumes |
| `partial`, `last` and `Idempotency-Key` | [Added for this check](review-contracts-and-budget.md#changes-by-this-review) |
| The simulation never waits | Steps go on while all of steering is frozen |
| At most 5% | Not checked here |

### Each failure

| Product | Trial and seed | What was seen | Cause |
|---|---|---|---|
| a0e01cf | `abacus-storm` 538317 | 27 wrong values | The checker's model didn't know that a hidden write is rejected. The same record passes now |
| a0e01cf | `five-repairs` 538356, `blackout` 538364 | Status reported overlapping patches for good | A node's area was counted twice. Both seeds passed after 03aaf73 |
| a0e01cf | `timers` 538338, `abacus-timers` 538342 | A probe was shown 11 and 3 of 12 steps in 60 s | It starved among its own user's connections. The probe [now has its own user](review-contracts-and-budget.md#still-weaker-than-before), and the scheduler has changed |
| dc5e08b, e07c1bb | `abacus-timers` 943300 and 473036 | 1,164 and 1,973 WebSocket commands were not settled in 90 s | **Open,** as bug 161. See below |
| e07c1bb | `abacus-timers` 473037, `abacus-storm-lone` 473046 | Wrong values after one group | The model again. A hidden write that follows a handler is judged in its turn, on purpose, so the group is `failed` and not `rejected`. The manual didn't say so. Both records pass with the model corrected |
| e07c1bb | `abacus-resumes` 473040 | No command was logged for 60 s while the ranks were dead | **Not traced,** since a stuck trial keeps no record. It ran at the default budget, where a dead run acks only so many |
| e07c1bb | `paused` 473059 | `livesteer status` said `unreachable`, and didn't name the paused node | The trial restarts that gateway. Its status showed both stations as lost, though its log has no such loss. **Why is not traced.** Every reply was right |

**`abacus-timers`.** Its upkeep alone was 6% of a step, with two ranks on each busy core. So it logged 1.5 to 3 commands a second, of over 30 that were sent.
Most of its WebSocket clients' commands are never withdrawn, so the trial fails whenever it lasts much over 90 s. Their retries then fill the gateway, which in one profile spent 45% of its samples handing each command's check of its token to a thread.
With the present probe and the default budget it failed three times in four. Two of those are in the table, and seed 538342 failed once and passed once while this was traced.

### Waits at the default budget

The trials of single faults send 37 commands a second. At dc5e08b, with three gateways, only 10 to 22 were logged, so a backlog stood between the faults.

| Trial | Modest clients' acks: median, p99 | The longest ack of a client that sends eight a second |
|---|---|---|
| `singly-tree` | 0.12 s, 1.2 s | 48 s |
| `singly-log` | 0.16 s, 12.9 s | 85 s |
| `singly-lone`, which logged 30 a second | 0.32 s, 3.5 s | 6 s |

These miss the targets of 1 and 2 s by far. Whether three gateways share the budget worse than one, or met a busier machine, was not separated.
In one calm trial with three gateways, run beside release 8e48277, 524 commands applied against the release's 146, and 4 queries failed against 1,014.

**What this taught.** Twice the model was wrong and the product right, and each time it looked like a wrong answer. A new rule needs its line in the model, and in the manual, on the day that it is made.
