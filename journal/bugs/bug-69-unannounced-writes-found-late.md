# Bug 69: Unannounced writes gave wrong replies for longer than the manual says

State: partly fixed

**Fixed for every array that the solver allocates itself.** Each kept frame now compares a static array whole with its copy. One that differs, a list of patches and a strided array are copied as any other field is.
The tripwire, the sample and the sweep of copies, which the rest of this page describes, are deleted: a check that samples can't make a reply right, and the wire needed Linux 6.7.
`test_one_write_to_a_large_static_field_is_right_in_the_next_frame` in `tests/rank/objects/test_sweeps.py` was expected to fail, and now passes.

| CPU time of a frame, median of 40 | 60 kB | 1.1 MB | 34 MB |
|---|---|---|---|
| Before | 0.04 ms | 0.04 ms | 0.04 ms |
| Comparing only the cells that aren't ghosts, in C and in Fortran order | 0.06, 0.06 ms | 0.39, 1.9 ms | 11, 54 ms |
| Comparing all bytes, which was kept | 0.03 ms | 0.06 ms | 4.6 ms |
| A lent array, as in Saltmarsh, before and after | 0.03 ms | 0.03 ms | 0.03 ms |

Copying at every frame was not chosen, since each kept frame would then hold a copy. The budget spaces out frames that are dear.

**Still open for `steering.share` and `steering.empty`,** which a solver must ask for. Agents read those in place, at any time. A write that was never announced differs from the published
value only in the cell itself, so to know that value the rank must read every cell for each frame, which is all that sharing saves.

## Earlier work

Found by a model, testing with solvers of its own, in two forms. Both scripts now pass.

**Half of a static list of 2,000 small patches** was written with no `edit`, and replies were wrong for 8 s where the manual says 0.75. One patch stood for the list in the sample, and the
sweep charged each patch 32 kB. The sample now takes 16 patches, and the sweep compares runs of small patches in one call. That costs 15 more checksums in each frame of a static list.
`test_a_write_to_a_static_list_of_small_patches_is_right_in_the_next_frame` in `tests/rank/objects/test_sweeps.py` fails on the old code.

**One cell of a static field of 32 MB** was wrong until the sweep got there, after 8 s. Reading it all took 5.3 ms, at every kept step, which is what `static` is meant to save. Soft-dirty bits
failed, since the test machine's kernel is built without them. But from Linux 6.7 an unprivileged `userfaultfd` can mark pages as unwritten, with no handler or signal, and `PAGEMAP_SCAN` reads the marks.
So a copied static field now has a *tripwire*. Each frame asks the kernel, and compares the whole field if a mark has gone, so not one reply is wrong. See `tests/rank/publishing/test_tripwires.py`.

| | 32 MB in huge pages | 32 MB in small pages | 1 GB in huge pages |
|---|---|---|---|
| Marking, once for each copy | 0.5 to 1 ms | 2 to 6 ms | 5 to 11 ms |
| Asking, in each frame | 25 to 40 µs | 50 to 65 µs | 140 to 180 µs |

The first write to a marked page is a fault, and may split a huge page. So a field whose pages are written with no change to its cells, as by filling ghosts, loses its wire for good. One that is copied
again within 10 s has none until it has rested that long.

**What is left.** The sweep still has those two cases, lists of patches, arrays under 256 kB or spread among others, lent and shared arrays, a device's direct writes, and systems that lack or forbid the call. Nothing but reading every
cell can show a write there, and a field that is not declared static gets exactly that. A test that is marked as expected to fail shows it. The wire can't serve fields that steps write to, since each step would fault on every page.

Only one `userfaultfd` may have a page. If MPI's has it first, there is no wire. Otherwise libfabric's common cache, by its source, goes on uncached. No such network was tried.

**[The checking mode](../checking-mode.md)** raises at the first unannounced write to a shared or lent array, even of one cell. An ordinary run is unchanged. See `test_one_write_to_a_shared_array`, in `tests/rank/checking/`.
