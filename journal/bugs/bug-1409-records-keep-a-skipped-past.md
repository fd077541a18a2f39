# Bug 1409: after a resume from a replay's checkpoint, records kept a skipped command's effect

State: fixed

A model found it on real processes. Release cdf9a99a has it too.

**How.** A skip was tried in a replay, and the run was resumed from that checkpoint. The history said `skipped`, and the record had the command's effect at steps 42 to 82, with no gap.

**Cause.** The new attempt took over its parent's records up to the checkpoint, though their pasts had parted at the skip.

**Fix.** It takes them up to the first step that such a skip changed. The steps from there to the checkpoint are a gap. [Bug 1415](bug-1415-second-resume-from-a-replays-checkpoint.md) is the rest.

**Test.** `test_a_resume_from_a_replays_checkpoint_has_a_gap_where_a_skip_has_changed_the_past`, in `tests/past/test_resumed_readings.py`.

**Cost.** None.
