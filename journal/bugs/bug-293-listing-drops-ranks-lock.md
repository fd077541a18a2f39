# Bug 293: a rank that listed the run's processes counted as dead from then on

State: fixed

A lead that a model repeated, with `attach` and `LocalCluster.processes()` in one process, as in a notebook. `livesteer ps` then lacked the rank. Agents judge by the same lock.

**Cause.** Closing any descriptor of a file drops the process's POSIX lock on it, and the listing opened each rank's file.

**Fix.** The listing uses a descriptor that the process already has. Nothing else in the library opens that file in a rank. A solver that itself opens Livesteer's private files would still lose the lock.

**Test.** `tests/launch/test_listing.py` failed before, and passes now.
