# Bug 501: a 3-D window's GeoTIFF didn't say where it cuts

State: fixed

Suspected by a model, testing the fix of [bug 471](bug-471-window-lacks-its-offset.md), and reproduced by another. The first also saw `to_xarray()` raise a bare `ValueError` after `axis=None`.

**Cause.** That fix covered only xarray. The client also took `None` for an axis, where the gateway takes it for the default.

**Fix.** Both forms get the axis and the offset from the same two functions. A GeoTIFF has the offset as a tag, named for its axis.

**Test.** `test_a_geotiff_says_where_it_cuts` in `tests/client/test_labels.py`. Both cases failed before.

**Cost.** None.
