# Making stock commands cheap

This describes commit 61162b4 or earlier. Much of that design was replaced: see [commands-writes](commands-writes.md).

Commands may take a fixed share of step time, so their cost on the busiest rank sets their rate. `set` and `add` built a
mask and several temporaries for every cell. Now a table of each patch's first and last cell centres, made once a
layout, turns a box into whole rows and a few slices, and a rank that is far away returns after four comparisons.
Polygons, lists of patches and other types than float64 keep the masks. Ranks load no compiler, so this is all NumPy.

`python -m experiments.speed.commands`, one run on a busy machine, 484 patches of 32x32. Microseconds a command, from the
mailbox to the outcome:

| Patches touched | `add`, 50 a step | `add`, alone and cold | `set`, 50 a step | `set`, alone and cold |
|---|---|---|---|---|
| None | 32 → 10 | 157 → 168 | 20 → 17 | 217 → 132 |
| 1 | 148 → 52 | 846 → 263 | 131 → 61 | 507 → 479 |
| 25 | 211 → 113 | 1,480 → 327 | 166 → 112 | 617 → 463 |
| All | 2,106 → 544 | 3,303 → 1,532 | 1,715 → 204 | 2,606 → 1,121 |

## The gateway

In a storm of 2,000 commands a second, each awaited, the gateway was at 100% of its core. Every change in the log or
the tree woke every waiting client's task. Now each waits for its own index. On Desk, with 400 queries a second, one
3 s run each:

| | Gateway CPU | Query p50, p99 | Applied a second |
|---|---|---|---|
| a2f3628 | 100% | 32, 73 ms | 188 |
| b303a98, waking by index | 52% | 2.8, 11.5 ms | 58 |

Between the two, the budget also stopped lending commands time that fixed costs had spent, which had let storms add 9%
to the step. We take that for the cause of the lower rate, but did not separate them.

**2,000 mesh commands a second is missed by far.** The storm's boxes are 2 to 10% of the domain each way, and most fall
on a few ranks. At 100 µs each, the commands' 1.75% pays for 175 a second on one rank. Even an untouched rank takes 10 µs
to check, decode and record one, against our aim of 3.
