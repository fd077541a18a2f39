# Bug 1078: a skipped firing acts again after a later skip

State: fixed

A model found it, testing the fix of [bug 761](bug-761-resume-repeats-a-firing-with-no-cause.md), which caused it.

**How.** A resume skipped an alarm's firing alone, so its action was left out. The next resume skipped an earlier, unrelated command, and the action ran again.

**Cause.** `_caused_by` counted firings that were skipped already among those to test anew.

**Fix.** It leaves them out. One that was skipped with its cause is in `retested` already, and stays there. Firings that are named together are [bug 1079](bug-1079-second-named-firing-acts.md).

**Test.** The first in `tests/past/test_skipped_firings.py`.

**Cost.** One set difference, at a resume, branch or replay.
