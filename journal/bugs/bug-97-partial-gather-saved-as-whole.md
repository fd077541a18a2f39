# Bug 97: A partial gather was saved as whole, over an existing file

State: fixed

Found by a model, testing the clients. `to_vtkhdf` replaced a whole file by one that lacked a node. On a nested mesh,
`to_xarray` showed coarse cells where the lost fine ones were.

Only `save` checked for missing nodes, and `to_vtkhdf` always overwrote.

The check is now in the one function that all files pass through, and in `to_yt`. `to_vtkhdf` takes `overwrite`, as
`save` does. `to_xarray` says `complete`, and on a nested mesh has NaN wherever a missing node may have held a finer
patch.

Two tests in `tests/export/test_files.py` failed before and pass now, as does the case that showed it. The cost: a
program that calls `to_vtkhdf` twice with one name must say `overwrite=True`.
