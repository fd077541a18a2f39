# Bug 2806: a compiled solver's calls from within its proposal were not charged

State: fixed

A model found it, tracing why [AMReX at steps of 5 ms](../amrex-adaptor.md) read 2.5% for 6.

**Cause.** The binding timed only its outermost calls, since the library times handlers. But the library takes a proposal's time for the solver's own, and the AMReX adaptor reads every parameter there.

**Fix.** Calls from within a proposal count as the binding's time. The minima also go back to the solver without making an array.

These are the dye example on one pinned rank, with 640 by 640 cells and steps of 5 to 8 ms. Each row is one run on a busy machine, and each range is over its spans of 4 s. Added time is the thread's CPU time in `end_step`, less the solver's function, and includes the clocks that measured it.

| | No client: added, % | Status | 400 queries a second: added, % | Status, in the last two spans |
|---|---|---|---|---|
| Before | 2.6 to 2.8 | 1.2 to 1.3 | 5.8 to 6.2 | 4.5 to 4.7 |
| After | 2.4 to 2.6 | 1.6 | 5.1 to 5.4 | 4.2 to 4.5 |

**What is left.** About 45 µs of a step is still unseen, which is 0.9 points here, so this load still passes 5%. By reading, that is the adaptor's C++, the bridge's own method, and the change of floating-point state around the proposal. The run on two ranks that first showed the gap was not repeated.

**Test.** `tests/embed/test_charges.py` failed before.

**Cost.** None.
