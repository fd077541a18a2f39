# Bug 797: `livesteer run` gave 0 if it was ended while starting, and 9 for a rank's 3

State: fixed

Found by a model, testing release cdf9a99a. The first marked a case as done that had never run. The second happened in eight of nine launches under MPICH.

**Cause.** The interruption was swallowed. And MPICH killed the rank's keeper as soon as the rank's connection closed, before the status was written.

**Fix.** An interrupted start gives 143. The keeper holds the connection until it has written the status.

**Test.** The second and third in `tests/launch/test_statuses.py`.

**Cost.** None.
