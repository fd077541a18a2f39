# Bug 166: high query rates exceed 5%, and drifting ranks are made to wait

State: partly fixed

Found by a model, in the benchmarks. At 4,000 queries a second the tuned case added 7.3 ± 2.8%, and at 1,600 the ordinary one 7.5
± 3.6%. Ranks that drift lost 5 to 7% if their communicator had no `start_minimum`, and were charged nothing.

**Fix.** The ranks' waits are now [charged and shown](bug-163-commands-time-out-with-drift.md). In the simulator status read 6.1%
where 6.8% was lost; before, it read 0.05%. Requests then get only what upkeep leaves. Binding for the sake of queries is [charged
too](bug-157-binding-and-copies-free.md).

Ballots were also cut off at 65 steps, however short those were. Where that costs over 3% they may now have up to 256, within 1.5 s. Two ranks with steps of 8 ms that lag in turn lost 7.1%, and lose 3.9%.
A bound of 3.3 s took 20 ms steps from 7.6 to 3.5% too, but queries then waited longer than `tests/races/test_boundary_lane.py` allows, so it was dropped.

**High rates, measured again** as for [bug 165](bug-165-traffic-not-charged.md). The excess is refused, and the charge stays within the income.

| Asked a second | Served with steering always on | Charged then, % | Served in turns | Added in turns, % |
|---|---|---|---|---|
| Ordinary, 1,600 | 18% | 4.1 | 22% | 3.8 ± 3.6 |
| Tuned, 4,000 | 18% | 3.7 | 48% | 7.0 ± 3.8 |

The second row's turns served 2.6 times as much as a real run would, since a bare turn earns income too. So that figure overstates, but neither interval lies under 5%.

**Left.** Those waits can't be refused. And what queries do to the solver's caches has only a fixed price. Learning it from the
step time was not tried, since two minutes of turns on this machine are good to only 2 to 5 points.

**Tests.** `tests/races/test_drift.py`. In `tests/races/test_beyond_the_budget.py`, the case with short steps, and an expected failure.

**Ranks' waits are now [carried from period to period](../meetings.md),** so ballots grow until they fit. The limit on their length is 512 steps.
What is left at high rates is the cost that no clock shows. Only speed work can help there, for [bug 165](bug-165-traffic-not-charged.md)'s reason.
