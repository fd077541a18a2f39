# Bug 51: After `close()`, a reply named step 200 and held step 207

State: fixed

Found by a model, testing with solvers of its own. The solver steered at every tenth step, as the manual advises, and ran seven
steps beyond its last boundary. `close()` kept a new frame of the arrays as they were then, under the last step's number.

If the last boundary kept a whole frame, and closing applies nothing, `close()` now keeps none, which is sure. But large or quick
runs keep few frames. So every boundary also notes its tables, and a checksum of 64 cells of one field of each object. If that has
not changed since the boundary before, other cells are chosen, so the sample settles on cells that steps change. At closing one
reduction says whether any rank's differs. Clients then keep the last frame, under its own step, and the status says why. If that
frame lacks a command or was read in place, they get an error.

Our first version always gave the error. An earlier step under its own number serves clients better, and it is all that can be
offered when the layout has changed.

`tests/rank/publishing/test_after_the_end.py` tries four ways of going on, on two ranks and in both lanes, and fails on the old code.
`tests/rank/publishing/test_last_step.py` adds closing commands. The tester's script passes.

A rank whose samples find no such cell [searches for one](bug-216-close-samples-too-little.md), so a further step is noticed however little it changes.

**What is left.** A change that is not a step, to cells outside the sample, is missed, which a test marked as expected to fail shows. Any boundary may be the last, so to know of it each would have to read every cell, which is the cost that these runs
can't pay. The kernel's [marks on pages](bug-69-unannounced-writes-found-late.md) would cost a fault for each page at each step, which is more. Refusing whenever we can't vouch would take the last step from every large run that ends properly.
There is also no sample at a boundary at which the solver was told that nothing is looking, or of a function that keeps taking over 0.1 ms.

[Bug 219](bug-219-function-called-at-every-step.md) has since changed how many samples are taken, and the times below.

**Cost.** One reduction at closing. At each boundary, one or two checksums for each object, and a call of one field's function. A
solver that rescales a field between its last `publish` and `close()` no longer shows that as the last step.

With one small mesh and skipped ballots, `apply` and `publish` together took 11 to 14 µs, against 8 to 10 before (medians, in three pairs of runs on a busy machine).

**Since format 4,** [the end is an ordinary boundary](../the-last-boundary.md). `close()` keeps no frame, and the samples are gone. `tests/rank/publishing/test_after_the_end.py` has the cases.
