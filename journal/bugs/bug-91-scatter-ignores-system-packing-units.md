# Bug 91: A scatter took another coordinate system, packed numbers, no-data markers and other units as they were

State: fixed

Found by a model, testing as a scientist with real files. A file in ED50 landed 229 m from its place, a bed of 12.34 m
became 1234 m, gaps became -9999 m, and 18 mm/h became 0.000005 mm/h.

The client read `.values` and one attribute, `crs_wkt`.

`client/meanings.py` now refuses packing, markers that occur in the values, values outside a valid range, and other
units. It does so for every argument of a view or command, and for the units of coordinates. Nothing is converted.
Whether two spellings are one unit is left to UDUNITS, through `cf-units`, which is a new dependency of the extras
`xarray` and `netcdf`. It is loaded only if the texts differ.

The system is read from CF parameters, WKT or a `crs` attribute. By default xarray leaves the grid mapping behind in the
file. Refusing all such arrays would refuse most files that are right, so the mapping is read from the array's source
file, and only an array that has lost that too is refused. Systems are compared by where they put places in the domain,
since one built from CF parameters need not equal its EPSG twin by name.

In `tests/client/test_labelled_scatters.py`, the tests of labels and of NetCDF files failed before and pass now, as do
the three cases that showed it. The cost: a unit that UDUNITS doesn't know, such as "m AOD", must be spelt as the field
spells it.
