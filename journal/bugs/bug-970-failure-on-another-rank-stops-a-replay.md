# Bug 970: a sound replay stops if a handler fails again, but its patch is now another rank's

State: open

The simulator's generated programs found it, in seed 21, once a6e84c5d had shifted their timing.

**How it showed.** Command 53 had failed on rank 0 of six. In a replay on six ranks it failed in the same way on rank 1, and the replay was refused. The message's `revise` is the way on.

**Cause.** On as many ranks, `Outcome.ends_like` demands the same failing ranks. By reading, the program had dealt its patches otherwise since its checkpoint, as a solver may. That comparison is older than these fixes.

**Fix.** None has been tried. Dropping the comparison would let a handler that fails for another cause go unnoticed.

**Test.** That seed is now `test_a_handler_may_fail_again_on_the_rank_that_now_has_its_patch`, in `tests/simulator/test_programs.py`, and is expected to fail in just this way.
