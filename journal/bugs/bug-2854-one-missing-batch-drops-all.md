# Bug 2854: one missing batch made a node drop all that it had staged

State: fixed

A model found it by reading `native/lane.c`.

**Cause.** A board's ring held one unbroken run of batches. A batch that came after a gap began a new run, so the oldest queries lost their boundary, and those have the least time left.

**Fix.** The ring marks the batches that never came, and keeps the rest. A rank leaves one label for each unbroken run, and claims no batch that is marked. A gap of 512 or more, as after a gateway's restart, still begins a new run.

**What failed.** The first version took an empty batch for a missing one, and had a rank read the oldest run. The ring's tests stage empty batches and expect the newest run, and one of them never ended. A bit of its own keeps both.

**Test.** `test_a_rank_answers_each_batch_that_came_and_claims_none_that_did_not` in `tests/frames/test_board.py`. Another test there had pinned the bug with a gap of six, and now has a gap of 1,024.

**Cost.** A rank looks twice at one word for each batch. That was not timed.
