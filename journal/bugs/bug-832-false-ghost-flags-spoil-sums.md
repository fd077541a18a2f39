# Bug 832: false ghost flags spoil sums on an unstructured mesh

State: partly fixed

The project's [own records](../audits.md) admitted two cases, which a model then worked on.

**An unflagged copy whose coordinates are rounded otherwise** counted twice, since the audit compared centres bit for bit. A rank now also locates the centres that it is sent among the cells of its own rim.
One in the inner half of a cell is a copy, and sums are refused. The inner half keeps a flat cell on a shared edge from counting.

| Locating among, for a million triangles | Time | Memory |
|---|---|---|
| All own cells | 50 ms | 38 MB |
| The rim's, which was kept | 2 ms for each of two passes | Little |

So an inexact copy is still missed if the two rims nowhere overlap, as where one rank lies wholly within another and has a deep halo.

**Searching all own cells was built, and undone.** It found that copy, and an audit of a million triangles took 100 to 140 ms of CPU, against 50.
But a model, testing it, had a moving mesh tangle, so that a centre landed deep in another rank's share. That looks just like such a copy. So `max` was refused, which a folded mesh is promised, and the status blamed the ghost flags.

**A cell that every rank flags** is still left out, and no check can find that. A sound solver that keeps a halo of cells inside an island or behind a wall gives exactly the same arguments.
For the same reason `nonfinite` and `pieces` go by `vertex_ghost`.

**Tests.** `test_a_cell_with_no_owner_or_an_inexact_copy_spoils_no_area` in `tests/rank/objects/test_cell_audit.py`. Both cases were expected to fail, and now only that with no owner is. `test_an_inexact_copy_is_found_deep_within_another_ranks_share` is expected to fail too.

**[The checking mode](../checking-mode.md)** raises for an inexact copy anywhere in another rank's share, and warns of a cell that nobody owns. An ordinary run is unchanged. See `test_ghost_flags`, in `tests/rank/checking/`.
