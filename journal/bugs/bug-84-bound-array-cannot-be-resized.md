# Bug 84: A bound array couldn't be resized

State: fixed

Found by a model, testing with solvers of its own. `mass.resize(9, refcheck=False)` raised, even unsteered, because the search for
swaps kept weak references to the array.

An array that owns its memory is kept alive by the binding, so its `id` now serves. Only views, which can't be resized anyway,
still get a weak reference.

`test_a_bound_array_can_be_resized_in_place` in `tests/core/test_swaps.py` failed before and passes now, as does the tester's
script.
