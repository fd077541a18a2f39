# Bug 833: parameters that differ between ranks are shown as one value

State: partly fixed

The project's [own records](../inputs-that-arrive.md) admit it. If a solver assigned a parameter differently on two ranks, `values` gave one rank's for ever. Only the status named the problem.

**Cause.** One node answers for all, and only the ranks that differed from the first knew of it.

**Fix.** When ranks compare their values, all of them learn which differ. Each then publishes NaN in that value's place, or None if it is no number, until the digests agree again. The other parameters are still served, and checkpoints are unchanged.

**A second fix.** Digests were compared only with the accounts, so replies had one rank's value until then. A rank that gives a parameter another value now has news for the next ballot, and casts its digest there. If the digests differ, the ranks compare value by value before they show that step.
That waits until commands which ran ahead are settled, since those make sound ranks differ for a moment. It is done only while all ranks had the same digest at the last accounts. Otherwise a solver whose ranks lack some objects, which is allowed, would meet at every assignment.

**What is left.** No reduction comes between the step's showing and an assignment after `agree`, so that is found a step late. One in `on_access`, or in a run in which a rank lacks some parameters, waits for the accounts. Only a further meeting at each shown step could tell sooner. A change within an array is not seen.

**Tests.** `test_values_that_differ_between_ranks_are_not_shown_as_one` in `tests/rank/objects/test_likeness.py`. Four cases of `tests/races/test_unlike_parameters.py` failed before the second fix, and two show what is left.

**Cost.** One small reduction for each object, and only when digests differ. [The second fix](../checks-by-default.md) adds about 45 µs to a step in which a value changes.

**[The checking mode](../checking-mode.md)** compares all ranks' values at each step, and raises. An ordinary run is unchanged. See `test_parameters_that_differ_for_one_step`, in `tests/rank/checking/`.
