# Bug 1713: uneven ranks with no reduction can't end their rests early

State: open

A model found it while fixing [bug 1712](bug-1712-rests-outlast-longer-steps.md). It also holds for several ranks with no reduction whose steps are too short for a ballot each. An alarm's action waits for their cadence too.

**Cause.** All ranks must agree on the step of the next ballot, and nothing passes between these ranks at a rest.

**Fix.** None yet. A blocking reduction at each rest would make them wait, which is what their long ballots avoid. A limit on the number of rests would have to be under seven to keep the manual's figure, and would give up the budget. A chain of short non-blocking reductions could work, but an ending or a checkpoint must then match whichever is under way. That has not been tried.

**Test.** The last case of `test_rests_end_when_the_steps_of_a_solver_with_no_reduction_grow_longer`, in `tests/simulator/test_urgent_entries.py`, is expected to fail.

**Cost.** None.
