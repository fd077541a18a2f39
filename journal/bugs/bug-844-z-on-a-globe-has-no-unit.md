# Bug 844: on a globe, a z in metres was refused though the mesh declared metres

State: fixed

Found by a model, testing the fix of [bug 824](bug-824-units-dropped-unchecked.md). That fix caused it. A mesh on EPSG:4326 with `unit="m"` was told to declare a unit.

**Cause.** On a globe, the mesh's unit was never z's. That had meant no check, and now meant a refusal.

**Fix.** It is z's unless it is degrees. With no unit for z, the refusal stays, and names a cure: a system with heights, such as EPSG:4979. Assuming metres was not chosen, since an atmosphere's z may be in km.

**Test.** `test_on_a_globe_z_has_the_unit_of_the_mesh_or_of_its_system` in `tests/client/test_nothing_dropped.py`, which failed before.

**Cost.** None beyond that of bug 824.
