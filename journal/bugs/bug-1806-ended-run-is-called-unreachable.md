# Bug 1806: a run that had ended was called unreachable

State: fixed

A model found it in release 0.3.0. Once the nodes' roles had gone, a gateway that stayed made `status --health` exit with 3.

**Cause.** Only the nodes' vitals said that the run had ended.

**Fix.** A run whose log is sealed, and none of whose ranks is heard, has ended.

**Test.** `tests/races/test_status_after_the_end.py` failed before.

**Cost.** None.
