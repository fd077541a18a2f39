# Bug 370: a resume applied a command before its new object was declared

State: fixed

Found by a model, checking clients' records. An object appeared at step 150, a command for it was acked at once, and the job died. The resume made it `deleted` at about step 120.

**Cause.** The fix of bug 3 holds a command until the step that its gateway had heard of. But the list of objects is sent at once, and the step only with the next report, up to 0.9 s later.

**Fix.** The list carries the step at which it was made, and a command waits for that too. Making the report urgent would have left two messages to race.

**Test.** `tests/rank/log/test_repeats.py`, which its finder saw fail.
