# Bug 80: An emptied slot in a list of patches ended the run

State: fixed

Found by a model, testing with solvers of its own. A solver set the slot of a patch that had left to `None`, and `publish` raised
`AttributeError` some 40 steps later.

Pricing a frame read every item of the list. `None` is now allowed in any slot that the layout doesn't name, also when the list is
bound again. A function that comes to return an array with no axes raised `TypeError` out of `publish` too, and is now the
queries' error.

`test_a_list_may_have_empty_slots_that_the_layout_does_not_use` and the test after it in `tests/rank/bindings/test_own_memory.py` failed
before and pass now, as does the tester's script.
