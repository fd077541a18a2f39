# Bug 1800: a take-over left its parent's log open

State: fixed

A model found it, testing release 0.3.0 on real processes. After a take-over, a backup of the parent and its restore both succeeded with one of five acked commands. The parent's gateway acked commands that the branch never had, if it was started again or had only been cut off. A take-over from a copy left the home going.

**Cause.** The take-over only wrote a note for `attach`. Its comment said that the parent's gateway then acks nothing, but a gateway acks for a dead run.

**Fix.** [A take-over is a restore](../a-take-over-is-a-restore.md). The notes that release 0.3.0 left now close their parents to gateways and tools too.

**Test.** `tests/launch/test_taking_over.py`, of which 14 cases failed before, and the last two tests of `tests/upgrades/test_format_6.py`. The fault trials now run the real command under load.

**Cost.** See that page.
