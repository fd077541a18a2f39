# Bug 208: A handler's new array was written over the old one

State: fixed

Found by a model, testing the fix of [bug 49](bug-49-plus-equals-unbinds-function.md). A handler that turned (3, 4) by binding two new arrays left (-4, -4),
and so did a replay of the release's log. A lent array that a handler had replaced and released stayed bound, and was lent again.

That fix took a temporary array for the wish to write in place, and copied it into the old one. But nothing says what else the
old array is used for. We thought of copying only after the handler, and only if the solver still holds the old array. That would
still overwrite one that it keeps as its previous state, and change old replays. So the copy is gone: an assignment binds, as it
did in the release. [Bug 213](bug-213-handlers-array-replaces-function.md) says what happens if the solver doesn't get that array.

The first three tests of `tests/found/test_handlers_that_bind_arrays.py` show it. Two failed before on Python 3.11, and the third
only on 3.14. **Cost:** `target["h"] = target["h"] + 1` now fails for a solver that keeps its own array, with advice to write in place.
