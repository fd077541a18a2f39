# Bug 714: after a skip, a `partial` outcome kept the abandoned past's shortfall

State: fixed

Found by a model, testing release cdf9a99a. The history said that an `add` was clipped in 64 cells, when it now reached 63 of them.

**Cause.** Only an outcome whose status had changed was revised.

**Fix.** After a skip, a `partial` one that may be revised always is.

**Test.** `tests/races/test_history.py`. The finder's script still fails, since it also wants a rejection's reason renewed. A rejection is final, so its check never runs again.

**Cost.** Such an outcome is marked `revised` even if its counts are the same. `pieces` alone revises nothing, since it depends on the mesh.
