# Bug 473: before an object's first boundary, each fetch or edit walks the solver's stack

State: not reached

Found by a model, reviewing changed tests. The test of a small edit's cost had begun to fail now and then on a busy machine, and was changed to pass a boundary first.

**Cause.** Since [a handler's array is copied](handlers-arrays.md) for solvers that never fetch, `Fielded._note_fetch` notes where each early fetch was made. It builds a `Solver` every time.
In a tight loop a fetch takes 6.8 µs before the first boundary, and 0.5 µs after it. Only set-up pays, and no value is wrong.

**Test.** `test_an_edit_of_one_row_costs_far_less_than_a_copy` in `tests/core/test_edit_cost.py`, with no boundary. It depends on timing: it failed two runs of four under heavy load, and passed all eight of the review's.
