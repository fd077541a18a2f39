# Bug 473: before an object's first boundary, each fetch or edit walks the solver's stack

State: fixed

Found by a model, reviewing changed tests. The test of a small edit's cost had begun to fail now and then on a busy machine, and was changed to pass a boundary first.

**Cause.** Since [a handler's array is copied](../handlers-arrays.md) for solvers that never fetch, `Fielded._note_fetch` notes where each early fetch was made. It builds a `Solver` every time.
In a tight loop a fetch takes 6.8 µs before the first boundary, and 0.5 µs after it. Only set-up pays, and no value is wrong.

**Fix.** One plain pass over the stack notes only offsets, and reads no bytecode. A fetch before the first boundary went from 15.7 to 1.8 µs on a busy machine, against 0.3 to 0.6 after it.
Leaving early fetches out altogether would have copied over the old array of a solver that fetches at the top of each step, whenever a command came at a resume's first boundary.

**Tests.** `test_a_fetch_before_the_first_boundary_reads_none_of_the_solvers_code` in `tests/core/test_offered_arrays.py`.
`test_an_edit_of_one_row_costs_far_less_than_a_copy` could still have failed, with or without a boundary: under load its ratio reached 0.22, against a limit of 0.25. The copies that it compares with emptied the caches before each edit.
They are now timed afterwards, with the same sizes and limit, and the ratio was 0.044 at most in 40 runs.
