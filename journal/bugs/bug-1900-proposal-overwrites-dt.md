# Bug 1900: in C and Fortran, trial proposals overwrote the solver's `dt`

State: fixed

A model found it, testing release 0.3.0. A time step with a growth limit of 2% grew by 4% after commands that changed nothing. In the checking mode the steps summed to 32, where they should to 0.26.

**Cause.** The manual passes `dt` itself as the result, and the shim had each trial stored there. A second trial then started from the first one's result.

**Fix.** The solver's function fills a copy, which starts from `values` at each trial. An unsteered run does the same, since a function that fills several values could otherwise see its own first one there and not in a steered run. After a handler's failure, `values` still gets this rank's own proposal.
Fortran's argument is now `intent(inout)`, since `intent(out)` lets a compiler drop the assignment before the call.

**What failed.** The first patch gave only steered runs a buffer, and left it uninitialised.

**Test.** The cases `c` and `fortran` of `tests/system/test_unchanged_results.py` failed before.

**Cost.** One copy of the values for each trial. It was not timed.
