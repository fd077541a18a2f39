# Bug 365: depths were scattered as heights

State: fixed

Noticed by a model, testing the clients. A `DataArray` whose z had `positive="down"` went onto a 3-D mesh upside down, with no error.

**Cause.** The attribute was never read.

**Fix.** A z that says which way it counts, by `positive` or by being a `depth`, must agree with the mesh. A mesh counts upwards unless its `crs` has an axis of depth. Otherwise the scatter is refused.
Turning the array over was rejected: a solver may count downwards without saying so, and nothing tells where its surface is.

**Cost.** For such a solver, the array's `positive` must be set to `"up"` or its `.values` passed, or the mesh must declare a system such as `EPSG:27700+5715`.

**Test.** `test_depths_are_not_taken_for_heights` in `tests/client/test_labelled_scatters.py`, whose five refusals failed before.
