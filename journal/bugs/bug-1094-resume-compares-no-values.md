# Bug 1094: a handler that succeeds again with other results gives another past

State: shown to be impossible

[The project's records](../history-states-facts.md) admitted it, and a model wrote down why. A handler reads a file, which is changed before a resume. The repeat is `applied`, with other values and no error.

The library could keep a digest of what a handler has written through `edit`. Take two solvers whose repeats differ in the same bits of the same cells. In one the file has changed. The other is sound: it sums in another order on its new number of ranks, or draws random numbers, and its handler adds to what is there.
The digest refuses both or neither. No tolerance parts them, since a chaotic model makes any rounding large within some steps. Nor would a digest see a handler that writes only to the solver's own variables, as the tutorial's does.

Send a file's contents as an array argument, which is logged.

**Test.** An expected failure in `tests/races/test_limits_of_resumes.py`.

**[The checking mode](../checking-mode.md)** raises if a resumed handler makes other edits from the very same state, which a sound solver's can't. An ordinary run is unchanged. See `test_a_handler_that_writes_otherwise_in_a_resume`, in `tests/rank/checking/`.

[A check for ordinary runs](../checks-by-default.md) was weighed again later, and not turned on.
