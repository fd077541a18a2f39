# Bug 89: A DataArray one cell wide overwrote the whole domain

State: fixed

Found by a model, testing the clients. A sea wall was gathered, raised by 2 m and scattered back. It has 20 cells, and
600 changed, with the outcome `applied`.

One centre doesn't say how wide its cell is, and the client took the whole domain for the width.

The width now has to come from something that states it (`client/spans.py`): a region of which the centre is the middle,
the array's own `GeoTransform`, or the one level of the mesh on which all of the array's coordinates lie. The other axes
are compared too, since a transform goes stale when an array is coarsened. With an odd ratio, levels share centres, so a
single cell is refused there.

In `tests/client/test_labelled_scatters.py`, the three tests of arrays one cell or layer wide failed before and pass
now, as does the case that showed it. The cost: one row with a region that it is not the middle of is now refused. Its
`.values` still stretch.
