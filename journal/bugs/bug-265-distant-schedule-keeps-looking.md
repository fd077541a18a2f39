# Bug 265: a distant schedule for a field keeps `looking` true

State: partly fixed

Found by a model, trying to break the budget's fixes. A solver that binds 16,384 listed patches only when `looking` lost 24% until
the action ran. Status shows it as upkeep.

**Cause.** `agree` doesn't know the next step's number or time, so any boundary may be the action's. But nearly all of that 24% was the library's own: two Python loops over the patches, to check their types.

**Fix.** The same checks now run inside `map` and `set`. Binding that list took 4.4 ms, and takes 1.0, which is 4% of that solver's step. Any solver that binds lists gains as much.

**Left.** `looking` is still true at every step until then, so four times as many patches, or a solver's own copy from a device, cost as much as before.

**Why that can't be mended.** Take two solvers that make the same calls until they read `looking`. One then gives `apply` the next step, and the other jumps to the action's, as it may. Both get the same answer, and the second needs true.
Only a new call, by which a solver names its step beforehand, could tell them apart. With a guess, a long jump would run the action late or on stale arrays, and a replay would have to do the same. Refusing such schedules would take rainfall series away from every solver that asks `looking`.

**Tests.** `tests/budget/test_upkeep.py` counts the calls, and failed before. The tester's case, in `tests/budget/test_real_runs.py`, passed with the fix. It times CPU on a shared machine with a margin of only two, so it keeps its mark, which isn't strict.
What is left is in `tests/races/test_accounts.py`, expected to fail.

**Since [the budget is measured](../measured-budget.md#stated-limits),** what is left is a stated limit.
