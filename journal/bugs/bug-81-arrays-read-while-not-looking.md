# Bug 81: C arrays were read while `looking` was false

State: fixed

Found by a model, testing with solvers of its own. A regrid freed an array, the layout waited as the header allows, and
`livesteer_publish` crashed in a digest that looks for swaps.

A boundary now reads no array if the solver asked `looking`, and was told no. A solver that never asks has promised its arrays at
every boundary, so it is still watched.

`test_no_array_is_read_at_a_boundary_that_is_not_looking` in `tests/core/test_swaps.py` and a test in
`tests/rank/publishing/test_last_step.py` show it, and the tester's script passes. A solver that asks is watched for swaps only while
boundaries in a row are looking.
