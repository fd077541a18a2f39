# Bug 229: a simulation's own polygons were refused on another datum than WGS 84

State: fixed

Found by a model, trying to break the fixes of regions. On a mesh in OSGB36 longitudes and latitudes, `region="bay"` raised `BadRequest`.

**Cause.** GeoJSON that names no system is refused if it fits the domain both as WGS 84 and in the model's system. On such a mesh it always does.
That is right for a client's file, but the same path took the polygons that the simulation declared, and those that the console drew.

**Fix.** A named region or a parameter's default that meets a geographic domain as it stands is in the mesh's system, as in the release. The console
names the map's system in what it draws. A client's plain polygon is still refused there, with the line to add, since either reading may be 100 m off.

**Tests.** The tester's in `tests/upgrades/test_format_2.py`, the last of `tests/views/test_reprojection.py`, and in a browser
`test_a_drawn_polygon_is_in_the_maps_own_system`. They failed before and pass now.
