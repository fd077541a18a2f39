# Bug 1760: a fine array was added to a float32 field, changed no cell, and was `applied`

State: fixed

A model found it in plain use, with one source in an array 20 times finer than the mesh.

**Cause.** A cell's rounding was judged against the array's largest element, which was 400 times what any cell was to gain.

**Fix.** Each rank [tallies](../measured-losses.md) the sizes of its increments, and how far its sums are off. Those are taken without their signs, so that a source and a sink which both vanish don't cancel. Scaling the largest element by its share of a cell was proposed, but that is one more prediction.

**Test.** `test_a_source_that_is_finer_than_the_cells_is_not_rounded_away_in_silence` in `tests/commands/test_small_losses.py` failed before.

**Cost.** Adding an array to 262,144 cells took 35 ms, against 25.
