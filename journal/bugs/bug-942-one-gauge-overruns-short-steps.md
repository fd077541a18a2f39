# Bug 942: one gauge passes the budget at steps of 2 ms

State: partly fixed

A model found it, testing release cdf9a99a. One gauge added 6 to 12%, though it lost about half of its steps.

**Cause.** With an order in force, every boundary takes the slow path, and the steps that are left out count as upkeep. Thinning can't save that. `OrdersPace.settle` then assures orders of all that upkeep leaves, up to half of the budget. That keeps no margin, and is never under a quarter of the budget.
Orders may also run ahead at first. In the simulator, gauges that later settled at 4.6% added 5.5 to 7.3% for their first 10 to 20 s.

**Fix.** A step at which no record is taken is only counted, on the quiet path, and the solver is told that nothing is looking. Orders keep the margin of the rest of steering, or 30 µs a step if that is more, and their floor is a tenth of the budget. Records pay back what they ran ahead. [The measurements](../firm-orders.md#short-steps) show why 30.

That left the tester's script at 5.0 to 5.9%, and it failed about half of its runs. There were two more causes.

| Cause | Fix |
|---|---|
| A record may run ahead by 4 s of the budget. One that was too dear by 0.7 points drew on that for half a minute | It gets no more once steering has passed the budget for 4 s on end, even without its requests |
| Fresh frames are given up only if they take over half a point. Cheaper ones, of 0.4, came on top of what records were assured of | They come off it |

With the first alone, the script read 4.7, 5.2, 5.0 and 5.1%, against 4.8, 5.5, 5.7 and 5.3 in alternate runs on a busy machine. Each is within ± 0.4 to 0.8. With both it read 4.6 ± 0.4, 4.0 ± 0.3 and 4.7 ± 2.1, and passed all three runs.

**What failed.** A credit of 1 s in place of 4 read 4.7 to 4.8% on an idle machine. But records would then lose steps to a swell a quarter as long, at any step time.
The first form of the new rule took steps from a cheap record while a dear track was waiting to be stopped. A test of [firm orders](../firm-orders.md) showed that, and their excess now doesn't count.

**Tests.** `test_short_steps_fit_the_budget` and the next, in `tests/simulator/test_overruns.py`, and the records' cases in `tests/budget/test_monitors_pace.py`.

**What is left.** A record that is too dear still passes the budget for its first 4 s, and then [pays that back](bug-1430-records-repay-slowly.md). Until then nothing tells it from a swell.
`test_a_gauge_fits_the_budget_of_short_steps_from_the_start` is expected to fail.
[A lone alarm](../firm-orders.md#whether-a-lone-alarm-is-stopped-needlessly) adds about 6% at steps of up to 5 ms, where 55 to 75 µs of each were unseen. It can leave no step out, so only a cheaper turn would help, or stopping it.

**Cost.** At such steps the gauge leaves most of them out, from its fifth second on. Its series names the gaps.
