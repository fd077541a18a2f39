# Bug 477: a slow call of a cheap view is lent time without limit if its client disconnects

State: not reached

Found by a model, trying to break the fix of bug 330.

**Cause.** That fix caused it, as with bug 474. By reading, such a call is never timed. Steps went from 62 to over 104 ms.

**Test.** There is none yet.
