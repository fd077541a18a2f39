# Native lending, and the pins of second tries

## The problem

A tuned run on Desk added 3.2 to 3.5% at steps of 21 to 26 ms, where the must is 1.5. [The next cuts](frames-every-step.md#what-is-left) were only guesses.

These figures are from five cores of a busy virtual machine, where the same code took 645 µs a step in one run and 1,115 in another. So `TREES` now has
`python -m experiments.speed.account tuned 100` give half of its four ranks other code. Each comparison is the mean of two such runs, with the halves exchanged.

## A rank's step

| Change | µs a step before | After | We had guessed |
|---|---|---|---|
| Native `empty` and `release`, with the pool's lock (`native/pool.c`), less any allocation | About 100 | About 42 | A gain of 35 |
| Native ring, proofs and choice of frames to keep (`native/kept.c`) | 51 | 24 | 100, with the next |
| Native loops that read and name the fields (`experiments/speed/native_fields.patch`) | 184 | 168 | |

The first two replace their Python, and take about a twelfth from a rank's 1,000 µs in those runs. Code that they don't touch also read 5 to 15% lower, which may be noise or fewer cold lines.
The native rules for kept frames agreed with the Python ones over 90,000 random operations.

**The third was dropped.** It repeats Python's rules for a gain of 2%, which is within the noise. We take it that the time goes on cold objects, which C must fetch too.

| What is left of 645 µs, in the quietest run | |
|---|---|
| Reading and naming nine fields, bounds and tables, with the solver's own functions | 175 |
| The rest of `publish`, of which the sweeps are 20 | 170 |
| `edit`, of which a fifth is the copy of rows | 120 |
| `agree`; `apply` with its commands | 86; 47 |
| `empty` and `release` | 34 |

We expected ranks that grow their records at different steps to add up to much. By timers, the slowest of four ranks lost only 16 µs a step to that.
Waking an agent on a spare core takes the slowest 46, and was left. So was saving only the rows that kept frames own, since the whole copy is about 25.

**The must of 1.5% is still missed.** Two ranks by turns added 2.9 ± 1.4% at 16 ms steps, and 3.1 ± 1.8% at 21 ms with 2,500 queries a second. Both served all, and a replay found no wrong answer.

## One lost frame cost a set of fields

Two sampled runs showed ranks getting huge pages in the middle of a steady load, for 23 and 60 ms each. A query that has lost its frame is pinned on its second try, and the lease ran on for 0.25 s
after an answer that took a millisecond. So each rank replaced all of its fields' buffers, gave their pages back when they had lain idle, and got them again at the next hiccup.

Such a pin now ends with its batch. A query that loses its frame between rounds, or twice, still gets the lease, and so does one that may queue for a thread.
A query of over 20 ms that needs a second round may therefore take one more try than before.

| Two ranks, 1,000 queries a second for 16 s, and the agent stopped for 80 ms in every 4 s | Before, in two runs | After |
|---|---|---|
| A rank's time in allocation, ms | 108, 76 | 6, 11 |
| Its shared memory, median MB | 87, 88 | 55, 54 |
| p99, ms | 75, 85 | 82, 90 |

This may be why Desk at 4,000 a second added 8.1% while its status said 4.6, since **`empty` and `edit` are charged 0.3 ms at most for allocating.** That is not shown, and the cap is as it was.
Settled memory has not changed, so its must of 6 copies is **missed**.

## Long steps by turns

At 900 ms steps, one ordinary run of 16 ranks served 99.6%, and the rest found that no later step came in time. We suspected that a confirmed command could be missing from the newest frame.
It is not: a command's own step has a frame, and a race in `tests/races/test_freshness.py` now checks that. Two runs, of two and four ranks, answered 34,000 queries with no wait over 0.3 s.

But a query that must wait for a boundary, and misses the last of a turn, waits through a bare turn and a step. That is 4.5 to 5.4 s, and gateways gave up at 4.75.
The load's timeout now includes one bare turn. The run of 16 ranks was not kept, so we don't know why its queries waited for a boundary.
