# Bug 961: contours of an expression were refused while the log had no quorum

State: fixed

A model found it, testing the fix of [bug 957](bug-957-forgotten-tracks-name-is-traced.md), which caused it.

**Cause.** They first list the forgotten orders, and every reading of the past refreshed the log.

**Fix.** A gateway that knows as much as the ranks do reads the past without the log. That was done for records, and has their test. The finder's script then passed.

**Cost.** Such a request waits briefly for the log.
