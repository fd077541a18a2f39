# Bug 445: a replay on other ranks took back a write that the run had kept

State: fixed

Found by a model, testing resumes under faults. The group had failed while the agent of the rank that raised was down, so the log lacked the error that says whether it was taken back.

**Cause and fix.** Only that rank had the error. [The fix of bugs 427 and 429](../failing-again.md) gives it to all.

**Test.** `tests/rank/commands/test_undo.py`, which its finder saw fail before that.
