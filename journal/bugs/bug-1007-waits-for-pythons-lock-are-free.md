# Bug 1007: waits for Python's lock were not charged

State: fixed

A model found it, testing the fix of [bug 943](bug-943-a-stop-is-charged-to-steering.md), which caused it. A solver with a second, busy Python thread lost 31 to 33% to ten queries a second, with a status of 2.9.

**Cause.** Each copy gives the lock up, and then waits 5 ms for it. That was taken for a stop, so frames seemed cheap. We had thought of it, and wrongly likened it to another process's load.

**Fix.** All blocked time counts while the solver has other Python threads.

**Cost.** Such a solver's stops are charged, as in the release.

**Test.** `test_a_wait_in_the_librarys_own_code_is_charged` in `tests/budget/test_sensor.py`.
