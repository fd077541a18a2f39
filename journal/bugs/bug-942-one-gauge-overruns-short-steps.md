# Bug 942: one gauge passes the budget at steps of 2 ms

State: partly fixed

A model found it, testing release cdf9a99a. One gauge added 6 to 12%, though it lost about half of its steps.

**Cause.** With an order in force, every boundary takes the slow path, and the steps that are left out count as upkeep. Thinning can't save that. `OrdersPace.settle` then assures orders of all that upkeep leaves, up to half of the budget. That keeps no margin, and is never under a quarter of the budget.
Orders may also run ahead at first. In the simulator, gauges that later settled at 4.6% added 5.5 to 7.3% for their first 10 to 20 s.

**Fix.** A step at which no record is taken is only counted, on the quiet path, and the solver is told that nothing is looking. Orders keep the margin of the rest of steering, or 30 µs a step if that is more, and their floor is a tenth of the budget. Records pay back what they ran ahead. [The measurements](../firm-orders.md#short-steps) show why 30.

**Test.** `test_short_steps_fit_the_budget`, in `tests/simulator/test_overruns.py`.

**What is left.** The tester's script passed three runs of three, but only within its interval: 5.2 ± 0.4, 5.6 ± 0.8 and 5.6 ± 0.8%, on a busy machine on which no gauge at all added 3.6 ± 0.4. The status said 3.6 to 4.0.
Those runs include the seconds in which a record runs ahead. Counting a step that is left out also still takes about 20 µs, or a point of upkeep, and could be done for several steps at once.

On a quieter machine it later failed, with 5.9 ± 0.5% and a status of 4.5. [A lone alarm](../firm-orders.md#whether-a-lone-alarm-is-stopped-needlessly) adds as much at steps of up to 5 ms, where 55 to 75 µs of each were unseen.
`test_a_gauge_fits_the_budget_of_short_steps_from_the_start` is expected to fail.

**Tried.** With a credit of 1 s in place of 4, the script read 4.7, 4.8 and 4.8% on an idle machine, against 5.4, 5.0 and 5.6 in alternate runs, each within ± 0.5.
That is not in the code. Records would lose steps to a swell a quarter as long, and that has not been tested. Alarms and tracks would have to keep the longer credit.

**Cost.** At such steps the gauge leaves most of them out. Its series names the gaps.
