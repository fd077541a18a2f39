# The last check

A model that wrote none of the product ran `python -m faults` three times with new seeds, on one machine whose load was 40 to 90 on 32 cores.
**No acked command was lost, repeated or reordered, and no answer was wrong. But trials failed on service, and `abacus-timers` still fails at the default budget.**
[The check before](last-check-8e48277.md) was of the last release.

| Product | First seed | Trials | Faults | Replies checked | Failed |
|---|---|---|---|---|---|
| a0e01cf | 538311 | All 63 | 2,012 | 659,221 | 5 |
| dc5e08b | 943268 | All 64 | 2,119 | 690,105 | 1 |
| e07c1bb | 473034 | 32, six at a time | 982 | 319,069 | 5 |

Changes after e07c1bb were not checked in this way. They include how long a gateway holds a query before the next frame.

## The promises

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

## Each failure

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

## Waits at the default budget

The trials of single faults send 37 commands a second. At dc5e08b, with three gateways, only 10 to 22 were logged, so a backlog stood between the faults.

| Trial | Modest clients' acks: median, p99 | The longest ack of a client that sends eight a second |
|---|---|---|
| `singly-tree` | 0.12 s, 1.2 s | 48 s |
| `singly-log` | 0.16 s, 12.9 s | 85 s |
| `singly-lone`, which logged 30 a second | 0.32 s, 3.5 s | 6 s |

These miss the targets of 1 and 2 s by far. Whether three gateways share the budget worse than one, or met a busier machine, was not separated.
In one calm trial with three gateways, run beside release 8e48277, 524 commands applied against the release's 146, and 4 queries failed against 1,014.

**What this taught.** Twice the model was wrong and the product right, and each time it looked like a wrong answer. A new rule needs its line in the model, and in the manual, on the day that it is made.
