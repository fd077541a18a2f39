# Bug 2260: two restores at once both succeeded, and both folders acked

State: fixed

A model started two restores of one backup together, into two folders. Both folders then acked a command 2.

**Cause.** A restore locked only its new folder. Both tools looked for a successor before either had written its `cluster.json`.

**Fix.** `succeeding` locks `log-marks/` in every old folder, and then checks that the run is still where it was found. Locking the old folder itself would have refused a restore beside a frozen local job, which holds that lock. A file system without locks is as it was.

**Test.** Two cases in `tests/launch/test_successions.py` failed before.

**Cost.** The second tool is refused.
