# Bug 2953: an unclosed `livesteer.open` warned at exit

State: fixed

A model saw a script that never closed its reader print "Task was destroyed but it is pending!" twice.

**Cause.** At exit the client parks its loop's thread. A loop holds its tasks only weakly, so the reader's were collected with it.

**Fix.** The parked thread holds the loop's tasks.

**Test.** `tests/system/test_exits.py`. Its reader printed those warnings before.

**Cost.** None.
