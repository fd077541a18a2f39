# Bug 2262: a take-over of release 0.3.0 was closed by its own note

State: fixed

A model upgraded a take-over whose gateway had kept its parent's `--data`, inside the parent. The gateway said that the run had gone on in the very folder that it served.

**Cause.** The fix of [bug 1800](bug-1800-take-over-leaves-its-parent-open.md) looks for notes in the folders that the marks name. That release's note names the run and no log, so it applied to the successor too.

**Fix.** Such a note in another folder counts only if that folder holds the same log.

**Test.** The last of `tests/launch/test_successions.py` failed before.

**Cost.** A copy of such a parent isn't closed by the note once the parent holds another run.
