# Bug 743: a start that failed before its first step hid all that was recorded

State: fixed

A model found it, testing release cdf9a99a.

**How.** A solver was started without its checkpoint, and exited just after `attach`. A series of 105 steps then had none, and no gap.

**Cause.** Reads followed the log's newest attempt, which `attach` begins.

**Fix.** They follow the newest attempt that is known to have taken a step (`gateway/past/run_position.py`).
A model that tested this fix found that a branch whose solver had failed then served its parent's final map. The log now notes the first step that a branch's skips change, and the parent's past ends there.

**Test.** `test_an_ended_run_is_read_with_no_ranks_even_after_a_start_that_failed`, in `tests/past/test_keeping.py`.

**Cost.** A small write to the store every 5 s while a track, record or alarm is in force.
