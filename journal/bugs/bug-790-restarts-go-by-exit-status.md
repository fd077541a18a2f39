# Bug 790: `tend` and `run --restarts` judged by an exit status

State: fixed

Found by a model, testing release cdf9a99a. `tend` exited with 0 after a rank's `STOP`, and gave up after an abort, which MPICH reports as 15. A model that was fixing this saw `run --restarts` give up too: MPI's own abort gave 143.

**Cause.** An exit status doesn't tell a death from an end or a user's signal.

**Fix.** Rank 0 notes in the folder that its attempt has closed, and the status says so where the folder is a copy. For `tend`, any other end is a death. For `run`, any other end with a positive status is.

**Test.** `test_an_attempt_that_has_not_closed_is_a_death_whatever_its_launcher_says`, in `tests/launch/test_tending.py`, and the first in `tests/launch/test_statuses.py`. The finders' two scripts also pass with Open MPI 5.0.11.

**Cost.** Closing waits up to 0.25 s for the folder. Under `tend`, a solver that never calls `close()` is started again.
