# Bug 1624: near the memory limit, the audit blamed a sound solver, or ended it

State: fixed

A model found it under a mocked limit. The status said that replies may have been wrong, or `end_step` raised `AttributeError` after a regrid.

**Cause.** A whole copy that had no room for a field kept the last frame's reference to it. The audit then watched the solver's present array, which no frame named, so `writing` did not stop the watch.

**Fix.** The reference is dropped with the field.

**Test.** `tests/rank/publishing/test_no_room.py`.

**Cost.** None.
