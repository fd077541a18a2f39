# Bug 970: a sound replay stops if a handler fails again, but its patch is now another rank's

State: fixed

The simulator's generated programs found it, in seed 21, once a6e84c5d had shifted their timing.

**How it showed.** Command 53 had failed on rank 0 of six. In a replay on six ranks it failed in the same way on rank 1, and the replay was refused.

**Cause.** On as many ranks, `Outcome.ends_like` demanded the same failing ranks. But a solver may deal its patches otherwise. That comparison is older than these fixes.

**Fix.** A failure's outcome has `dealt`, a digest of which rank had which pieces. The failing ranks are compared only if that is the same. Otherwise it is as on another number of ranks: the cause, the part and the fields that stay changed must still agree.
Dropping the comparison would have let a handler that fails for another cause go unnoticed. Outcomes of earlier releases have no digest, and are compared as before.
The first draft let a regrid that failed on other ranks pass, since that itself changed the digest. So a command that sets a table has none either.

**Test.** `test_it_may_fail_on_other_ranks_if_the_patches_have_been_dealt_otherwise`, in `tests/races/test_failing_again.py`, failed before. Other changes had by then shifted seed 21 away from this case, so the test after that one replays it directly.

**Cost.** A failed command reads each rank's tables once, and one of its reductions has a word for each rank. If fields stay changed, it takes one more.
