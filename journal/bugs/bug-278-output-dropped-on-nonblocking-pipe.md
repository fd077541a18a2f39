# Bug 278: output to a non-blocking pipe or terminal was dropped

State: fixed

Found by a model, testing the fix of bug 233. A slow reader got 6,950 of 300,000 lines.

**Cause.** `EAGAIN` was taken for a refusal, like a full disk.

**Fix.** The writing thread waits until there is room.

**Test.** `tests/launch/test_surroundings.py`.

**Cost.** None.
