# Bug 369: a replay on other ranks kept a write that the run had taken back, or the reverse

State: fixed

Found by a model, trying to break the fix of bug 71, which caused it. The handler filled ghost cells and then raised. On two ranks that changed the written patches, and on one it didn't.

**Cause.** Each attempt decided afresh whether the group's stock commands could be taken back.

**Fix.** A group that has failed before does what its saved outcome says. Leaving ghosts out of the comparison would have cured only this case.

**Test.** `tests/rank/commands/test_undo.py`, which its finder saw fail.
