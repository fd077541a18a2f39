# Bug 82: A solver that exited with a vote under way corrupted its heap

State: fixed

A model found it with an MPI solver that has no `agree` and never calls `close()`. The list that keeps a vote's array alive belonged to a module, and Python
frees modules before mpi4py calls `MPI_Finalize`, which still writes to the array.

At exit the list gets a reference that is never dropped. Waiting for the vote there instead could hang a job in which another rank has failed.

The crash depends on timing, so `test_the_array_of_a_vote_that_is_under_way_outlasts_the_interpreter` in `tests/rank/log/test_mpi_endings.py` watches for the
freeing itself. It fails on the old code. The script passes, but it often did before. The fix costs nothing.
