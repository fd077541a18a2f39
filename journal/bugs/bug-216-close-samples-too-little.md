# Bug 216: `close()` missed a change to a small area, or to another field

State: fixed

Found by a model, testing the fix of bug 51. The loop ended after a further step, and the reply named step 50 and held step 51.

Only one field of each object was sampled. The samples are now the rank's: a boundary takes one, and one more for each millisecond of its
step, and fields that change go first. So a solver with steps of a few milliseconds has all its fields sampled. The case `one-field` in
`tests/found/test_last_step_and_rhythms.py` shows that.

**A small flood,** of nine cells in a million, was still missed. One cell that steps change is enough to show a further step, so a rank whose samples are all at rest now searches for one. It digests its fields in stretches at two boundaries, copies the
first stretch that differs, and at a third picks the cell that changed most. The case `small-flood` now passes, as does `test_a_further_step_is_noticed_though_it_changes_one_cell_in_a_million` in `tests/rank/publishing/test_last_step.py`.
The first search is at the fourth boundary. Later ones come as the boundaries double, while they take under 0.2% of the time.

**What is left** is as for [bug 51](bug-51-close-labels-later-state.md): a change that is no step, or a flood that began since the last search. With steps under a millisecond there is no search, and only one field of one object is
sampled, where each object had one: [that cost too much](bug-219-function-called-at-every-step.md).

**A mistake on the way.** Sampling more fields cost the ANUGA example its last step, which `tests/examples/test_tutorial.py` caught. When ANUGA yields, it
changes momenta by up to 1e-16. So `close()` now compares the sampled values, and lets float64 ones differ by 1e-14 of the field's largest, counted as 1000 at most.

**Since format 4,** [the end is an ordinary boundary](../the-last-boundary.md). `close()` keeps no frame, and the samples and the search are gone.
