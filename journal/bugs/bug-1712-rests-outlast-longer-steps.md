# Bug 1712: with no reduction, rests outlasted steps that grew longer

State: fixed

A model found it with a serial solver whose steps went from 10 ms to 1.5 s. A lone command then waited 14 to 27 s, where the manual allows 6.

**Cause.** Only the solver's own reduction could end the rests early.

**Fix.** A single rank goes by its own clock. Several ranks have a short reduction at each rest, for as long as their ballots block, which means that they hardly wait for each other. Its waits count as drift, as a ballot's do. The finder's command then took 1.8 s. [Bug 1713](bug-1713-drifting-ranks-rest-through-longer-steps.md) has the other ranks.

**Test.** `test_rests_end_when_the_steps_of_a_solver_with_no_reduction_grow_longer`, in `tests/simulator/test_urgent_entries.py`, failed before.

**Cost.** Such ranks have a collective of four words at each rest, where they had none. It is charged as upkeep.
