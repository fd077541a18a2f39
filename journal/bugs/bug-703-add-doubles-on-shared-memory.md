# Bug 703: `add` doubled on faces that two patches kept in one memory

State: fixed

Found by a model, testing release cdf9a99a. Two tiles were views of one staggered array, and their common face gained 2.

**Cause.** Each patch's copy of a face was changed in place, in turn.

**Fix.** On a staggered or nested field, all sums are made before any is stored. The native loop still serves patches whose addresses can't overlap.

**Test.** `tests/commands/test_values.py`, and the aliased meshes of `test_against_a_model.py`.

**Cost.** Such an `add` holds its new values until the vote. Memory that two ranks share is still added to by each, since neither can see that.
