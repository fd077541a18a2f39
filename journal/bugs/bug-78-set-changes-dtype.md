# Bug 78: `set` changed an array parameter's dtype, and the run then ended

State: fixed

A model found it with a float32 solver. `set(roughness=[0.1, 0.2])` made the parameter float64, so the next step's array was too, and binding it raised.

A `set` now converts to the type of the array that it replaces, or else of the default. Floats may round. If a value would overflow, or isn't whole where
it must be, the command is `rejected` before any parameter changes. With no default, such an array is taken as it came, since the one
that it replaces may only be an earlier client's.

`test_a_set_keeps_the_type_of_an_array_or_is_rejected` in `tests/races/test_agreement.py` fails on the old code, and the script passes. A `set` of an array costs a reduction and two copies.
