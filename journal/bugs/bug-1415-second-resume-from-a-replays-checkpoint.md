# Bug 1415: a second resume from a replay's checkpoint brings a skipped command's rows back

State: open

A model found it on real processes, testing the fix of [bug 1409](bug-1409-records-keep-a-skipped-past.md), of which it is the rest. It is no regression.

**How.** The run was resumed from a replay's checkpoint with a skip, crashed before its next checkpoint, and was resumed from the same one. The record had the skipped command's effect at steps 63 to 103, with no gap.

**Cause.** `_last_shared` goes by the outcomes of the commands that this resume skips. By the second resume the skip is saved, and the log no longer says that the command had changed anything.

**Tried.** Bug 1409's fix mends only the first resume. Nothing more was built, for lack of time. The log could keep the attempt in which each skip was saved, and cut any checkpoint that holds the skip but names an earlier attempt.

**Test.** `test_a_second_resume_from_a_replays_checkpoint_shows_no_skipped_effect_either`, in `tests/past/test_resumed_readings.py`, is a strict expected failure.
