# Bug 93: Longitudes didn't wrap, so half of a region or a scatter was dropped

State: fixed

Found by a model, testing as a scientist with real files. A global forcing from 0 to 360 left the western half of a mesh
from 10 W to 10 E unwritten. A polygon from 20 W to 20 E selected half of its cells on a mesh from 0 to 360.

Longitudes were taken as plain numbers.

A polygon is now copied to every whole turn at which it meets the domain. A DataArray is moved by whole turns, joined if
its longitudes jump at a seam, and rolled if it is global. A regional array that falls at both ends of a mesh is
refused, since a scatter is one box. Boxes don't wrap: they carry no label, and are in the model's own coordinates.

`test_a_global_array_covers_a_mesh_in_either_convention` in `tests/client/test_labelled_scatters.py` and the geographic
cases of `tests/views/test_reprojection.py` failed before and pass now, as does the case that showed it.
