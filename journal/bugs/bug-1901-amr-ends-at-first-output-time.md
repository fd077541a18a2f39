# Bug 1901: an `Amr` code ended at its first output time, with status 0

State: fixed

A model found it, testing release 0.3.0. A loop that gave `coarseTimeStep` each output time in turn stopped at 0.3 of 2.0, even unsteered.

**Cause.** The adaptor took any `stop_time` for the run's end, and then set AMReX's stop request.

**Fix.** The end is the time that `init` was given. More generally, the adaptor's guess of the last step no longer stops the loop: only steering's own `stop` does. A loop that goes on past the guess runs on unsteered, and says so once.

**What failed.** The first patch still ended the loop if `init` had been given -1. Closing in the destructor was rejected, because the parameters' variables may be gone by then.

**Test.** The case `amrex` of `tests/system/test_unchanged_results.py`, and `test_a_loop_that_goes_past_the_end_that_it_has_declared_is_not_cut_short`, failed before.

**Cost.** A code that gives `init` no end, and has no `max_step`, must call `steering.close()` after its loop.
