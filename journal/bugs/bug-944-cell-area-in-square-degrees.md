# Bug 944: a solver's own view gets `cell_area` in square degrees

State: open

[The project's records](../inputs-that-arrive.md) admitted it. On a mesh in longitude and latitude, stock sums use m². A view that sums by `cell_area`, as the manual's example does, gets another unit, and gives cells near a pole too much weight.

**Cause.** `Stack.cell_area` is the product of the spacings. The gateway puts the ellipsoid only in the questions of stock views.

**Fix.** None was tried. The manual says that `cell_area` is in the mesh's own coordinates, so a change would break views that convert it themselves.

**Test.** In `tests/views/test_own_views_pieces.py`, such a sum is 1,600 where the stock one is 1.4e13. On a flat mesh they agree.
