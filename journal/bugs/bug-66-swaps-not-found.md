# Bug 66: Swapped or replaced arrays didn't get the promised error

State: fixed

[A rule](../bindings-are-functions.md) has replaced the guess, and `tests/rank/bindings/test_binding.py` holds the case. What follows is from before that.

Found by a model, testing with solvers of its own. Seven solvers got stale replies with no error.

| Solver | Cause | Fix |
|---|---|---|
| `u[step % 2]`, at rest at first | The check gave up at the first quiet step | It rests, and looks again after a further quarter of the steps so far |
| The same with an axis of variables, or with its interior bound | Twins had to have the bound view's shape, one axis up | A twin is the same cells of any array or slice that is laid out like one that holds the bound ones |
| `state = state + rate`, which widens the type | A twin had to have the same type | Only the shape counts |
| The same with xarray | A base class's slot hid the real one, so the array was never found | The subclass's slot wins, and private names are skipped in naming a place |
| Patches that sub-cycle | The first patch stood for all, and took two steps in each | The coarsest does |
| Binding before the swap | A binding was trusted for its step | If its variable then holds a twin, the contents show which of the two the step wrote |

The checks by contents for Python and for compiled solvers are now one, in `rank/turns.py`. A ring that shows after the first
steps must go round twice, since more tries give chance more room. We had guessed that xarray's array lay too deep for the search,
which was wrong.

Each row has a case in `tests/core/test_swaps.py` that fails on the old code, and all four scripts pass.

**What is left.** A stale array and a field at rest hold the same bytes, so there is no complete cure. Replies are stale for the
three to five steps that the evidence takes. A scheme that writes to both of its arrays at every step, and picks one by index,
looks like a solver with a scratch array; a test marked as expected to fail shows it. The kernel's [marks on written pages](bug-69-unannounced-writes-found-late.md) would add nothing, since both kinds of solver write to the same pages at the same steps. The manual now says that only a function, or
an array that is updated in place, is sure, and the tutorial and examples use nothing else.

**Cost.** A field at rest that has twins is read about four times each time the step count doubles.
