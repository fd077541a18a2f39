# Bug 912: a resume could still swap a track for the live map

State: fixed

CI found it, in one of two runs of the test of [bug 884](bug-884-dead-runs-track-looks-whole.md).

**Cause,** by reading: between two attempts, the status counts the dead one's commands as applied. A list of orders that came just then made the track look forgotten.

**Fix.** No order counts as gone between attempts.

**Test.** That one, in `tests/console/test_kept.py`. It meets this moment only by chance, so it doesn't prove the fix.

**Cost.** An order that is forgotten just before a death is listed until the run goes on.
