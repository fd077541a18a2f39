# Bug 224: with a `with` block, a resumed run gets closing's effects a step later than its replay

State: fixed

Found by a model, trying to break the fix of bug 19. The solver saves its timestep, and changes it on an effect. Its resumed run takes one step with
the old one, and its replay none.

**Cause.** The block can't return effects, so the resumed run's first `apply` does, after its first step. A replay gives them at closing's step.

**Why no fix is possible.** The replay could hold them back a step. But a solver that works its timestep out when it starts, as many do, takes
that first step with the new one, and matches only a replay that doesn't. The two make the same calls, so the library can't tell them apart, and it gets
no control between a resumed solver's declarations and its first step. The choice that earlier releases made is kept. [Holding back was tried](../closing-is-recorded.md#three-more-rules-tried-in-code), and made the other kind's replay differ instead.

**The way out** is to call `close()` again after the block, which returns the effects. The manual says so, and such a replay warns that it has passed a closing.

**Test.** `test_a_replay_gives_the_effects_of_a_with_blocks_closing_when_the_run_did`, in `tests/rank/log/test_closings.py`, is marked as expected to fail.

**Since format 4,** [the end is an ordinary boundary](../the-last-boundary.md). With `last`, `apply` returns all the effects. Without it, the replay that differed is refused. Older logs keep their meaning.
