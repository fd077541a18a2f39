# Bug 235: an acked scatter never applied if shared memory was emptied on its way

State: fixed

Found by a model, trying to break the fix of bug 142. If `RemoveIPC` struck after the agent had fetched an array and before the ranks mapped it,
that command and all later ones waited for good, and status showed nothing.

**Cause.** The agent still had the file open and counted it as whole, but ranks find it by its name.

**Fix.** At each tick while an array is wanted, the agent looks whether its file still has a name, and fetches it again if not. That covers a half-fetched file too, whose renaming would have failed for ever.

**Test.** The first of `tests/frames/test_emptied_shared_memory.py` failed before and passes now.

**Cost.** One `fstat` for each awaited array every 0.1 s.
