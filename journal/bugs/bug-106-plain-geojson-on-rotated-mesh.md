# Bug 106: Plain GeoJSON selected nothing on a rotated-pole mesh

State: fixed

Found by a model, testing as a scientist with real files. A box over Germany had a whole `area` of 0 cells, not 253.

GeoJSON that names no system was tried as WGS 84 only if the mesh's system was projected.

It is now tried on every mesh whose system differs from WGS 84 by over a tenth of a cell. If it meets the domain read
both ways, it is refused as ambiguous, as on projected meshes. If PROJ has no conversion, as to a rotated pole on a
sphere, and the numbers miss the domain, that is now said.

The cases with no named system in `tests/views/test_reprojection.py` failed before and pass now, as does the case that
showed it. The cost: on a fine mesh in the degrees of another datum, such as ED50, GeoJSON must name its system.
