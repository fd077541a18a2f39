# Bug 64: A compiled solver that swapped pointers got stale replies, and only a warning

State: fixed. See [the rules for compiled solvers](../compiled-contracts.md). The rest of this page is from before them.

The project's own records admitted it, and a model, testing with solvers of its own, showed it. Half of the replies were a step
old, and half of the commands were lost.

The library had the evidence, an array that changes at only every other step, and only warned because a diagnostic can look the
same. It now refuses queries and commands, except at a step in which the field is bound. The watch also used to end at the first
two quiet steps, and at the first regrid. Now it lasts through all bindings, in [spells that grow further
apart](bug-66-swaps-not-found.md), until the array has changed at two steps in a row. Steps with a command's writes don't count.

The tests of compiled solvers in `tests/core/test_swaps.py` fail on the old code, and the tester's script passes.

**What is left.** The library sees one pointer and its contents. Until seven steps have alternated, those are also the contents of
a correct solver, so replies can be stale for that long. Three arrays in a ring are not found, since a diagnostic at every third
step is the same to us, and works today. A test that is marked as expected to fail shows the first. **Cost:** a correct field that
changes at every other step must now be bound at every step.
