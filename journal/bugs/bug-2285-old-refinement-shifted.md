# Bug 2285: an AMReX `refine` of release 0.3.0 was repeated in another place

State: fixed

A model found it, testing the fix of [bug 1906](bug-1906-amrex-moving-window.md), before any release had it. A run of 0.3.0 whose domain had moved was resumed with `window_frame`, as the changelog says. Its finer boxes were elsewhere, and nothing said so.

**Cause.** Writes of 0.3.0 named places in the first domain, but its `refine` named true places. The frame shifted both.

**Fix.** The check notes the command's format, and a region from before format 7 is not shifted.

**Test.** `test_only_a_new_refinement_is_placed_in_the_windows_frame[6-0]` failed before. It only states the format. The finder's script resumed a real run of 0.3.0.

**Cost.** If an old `refine` that had never run lands at the same step as a new one, it is taken to be in the frame too.
