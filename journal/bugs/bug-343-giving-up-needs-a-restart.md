# Bug 343: deleting the marks, as the manual said, didn't let a run go back to an older log

State: fixed

Found by a model, testing restores. The resume was still refused, and the message gave no way to give the commands up.

**Cause.** Agents that stayed up still held the lost command. The manual and both messages left out that they must be restarted.

**Fix.** They now say so. The refusal itself is right: a log that is restored by mistake together with its marks looks the same, and then only the nodes know ([bug 317](bug-317-old-disk-lists-stale-schedules.md)).

**Test.** `tests/log/test_operating_copies.py` followed the old advice. It now expects the refusal, follows its words, and resumes.

**Could code do more?** Only by believing a log without marks over the nodes. A log that was restored alone into a new folder has none either, and its lost commands would go unnoticed. The fault was the advice, and the test runs the new advice.
