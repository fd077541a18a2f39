# Bug 381: on a slow folder, a nameless command applied twice after a restart, or a new one was refused

State: fixed

Found by a model, trying to break the second fix of bug 110, with each file taking 0.2 s to make.

**Cause.** The files were made and removed through a helper that drops a call while an earlier one is late. That suits reading, where the next call does as well.

**Fix.** These calls are queued, and a gateway that is ending waits 2 s for them. It still never waited over 50 ms for one while it served, which [bug 430](bug-430-repeat-behind-a-voided-note.md) ended.

**Test.** `tests/found/test_nameless_commands_on_a_slow_folder.py`, which its finder saw fail. It needs `strace`.
