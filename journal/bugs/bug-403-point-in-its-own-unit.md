# Bug 403: a point in its parameter's own unit, such as m/s, was refused

State: fixed

Found by a model, trying to break the fix of bug 300, which caused it.

**Fix.** A point is compared with the mesh's unit only if its parameter names none.

**Test.** `tests/upgrades/test_arguments.py`, which its finder saw fail.
