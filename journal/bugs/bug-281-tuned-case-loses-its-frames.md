# Bug 281: the tuned case at 25 ms fell back to the ranks' answers

State: fixed

Found by a model, running the benchmarks. On the Desk its p99 was 37 to 39 ms, where 8e7a9b2 had 4.4 to 5.7, and 5.4 to 7.3% was
added.

**Cause.** Saltmarsh edits its lent, static fields at every regrid, and since bug 48 [an edit copied the whole array](../memory-edits-keep-the-array.md).
Frames then cost more than their share, so the ranks kept changing lanes.

**Fix.** The release had the solver move to a spare buffer that was caught up by rows, which lost its own writes. Now it is the frames that move.
From a field's second edit of some rows within 32 frames, they name a *mirror*: two copies in turn, each caught up by the rows that were edited or newly owned.
No frame names the solver's array, so an edit leaves it alone, and bug 48 can't come back. A write outside the named rows can spoil only replies. A sample
finds a large one in the same frame, and the sweep a small one. After 32 frames with no edit the copies are given up.

| Two ranks of the Desk's size, on a busy machine | Mean frame, µs | p90, µs | p99 of a query, ms |
|---|---|---|---|
| 8e7a9b2 | 250 to 340 | 430 to 600 | 5.3, 5.4 |
| Before, with the lane forced for the frames' times | 900 to 1,010 | 1,890 to 2,280 | 36, 49 |
| Now | 410 to 540 | 760 to 1,110 | 6.2, 6.9 |

That is `python -m bench table --case tuned --step-ms 25 --steady 10 --turns 0 --no-replay --nodes 1 --ranks-per-node 2 --patches 975`, on four cores.
In a third run the ranks still answered for part of the time. The added time wasn't measured at this size.

**Failed attempts.** We first blamed binding, which had begun to count towards the choice of lane; leaving it out was not enough. The mirror's first version copied
runs of rows in a Python loop, which took 230 µs for 120 rows. One call with streaming stores takes 130.

**Tests.** `tests/rank/publishing/test_edit_cost.py`, whose first test fails with no mirror.

**Cost.** A third buffer for such a field. A mirror copies each row twice where the release's spare did once. Fields under 2 MiB keep the whole copy, and two buffers.
