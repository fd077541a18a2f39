# Bug 315: a job that was taken over overwrote the live job's checkpoint with one that lacked a command

State: fixed

The project's notes admitted it, and a model reproduced it. A job was frozen, a second took over and applied a command, and the first woke and wrote the same checkpoint file.

**Cause.** The old job ran on by design, with a warning at most. If its agent had gone, it never even heard.

**Fix.** `checkpoint()` raises once a later attempt has begun *and* the run has a command that this job lacks. Until then its checkpoints are sound, so a job that is displaced by mistake
runs on. A rank learns that from its mailbox. Rank 0 also reads the run's folder, where each attempt now leaves its number, beside the log's marks.

**Cost.** Each `checkpoint()` on rank 0 reads a small file in a thread, and waits 0.25 s at most. A job that has neither an agent nor the same folder still can't know.

**Test.** `test_a_job_that_was_taken_over_writes_no_checkpoint_that_cannot_be_resumed`, in `tests/log/test_operating_copies.py`. It failed before, with and without the agent, and passes.

[Bug 359](bug-359-old-job-with-a-skipped-command.md) showed that the second condition was wrong, and removed it.
