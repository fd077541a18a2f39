# Bug 1415: a second resume from a replay's checkpoint brings a skipped command's rows back

State: fixed

A model found it on real processes, testing the fix of [bug 1409](bug-1409-records-keep-a-skipped-past.md), of which it is the rest. It is no regression.

**How.** The run was resumed from a replay's checkpoint with a skip, crashed before its next checkpoint, and was resumed from the same one. The record had the skipped command's effect at steps 63 to 103, with no gap.

**Cause.** `_last_shared` goes by the outcomes of the commands that this resume skips. By the second resume the skip is saved, and the log no longer says that the command had changed anything.

**Fix.** The log keeps, with each skip, the last attempt that had the command and the first step that it had changed. See [what a result covers](../what-a-result-covers.md).

**Test.** `test_a_second_resume_from_a_replays_checkpoint_shows_no_skipped_effect_either`, in `tests/past/test_resumed_readings.py`.
