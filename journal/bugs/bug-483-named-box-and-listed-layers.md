# Bug 483: a box given as a named tuple, or a list of (x, y) layers, was applied to other cells

State: fixed

Found by a model, testing the clients. `Box(south, west, north, east)` was read as x0, y0, x1, y1. A list of DataArrays with the dimensions (x, y) and no coordinates was scattered untransposed.

**Cause.** Only a box with `__array__` had its labels checked, and a list's members were checked only for coordinates.

**Fix.** A named tuple is put in order by its names: compass points, left, right, bottom and top, and axes with `min`, `max`, `lo` or `hi`. What a name doesn't say is taken from its place, and a box is refused
if two numbers then claim one edge, or if it has a width. Refusing every named tuple, as a labelled Series is, would have broken rasterio's `bounds`, which was read rightly.

A list for a mesh is refused if a member's named dimensions are out of place, since nothing says what the list itself runs along. Its members may also be Variables of xarray or netCDF4.

**Tests.** The last two in `tests/client/test_labels.py`, which failed before. The finder's script passes.

**Cost.** Names that aren't known, such as `xl` and `xu`, are still taken in their order.
