# Bug 1860: A sound run lost half of its kept maps

State: fixed

A model found it with ten small tracks that kept every step. After 220 s, 100 of 210 sampled maps were gone, and the status had listed no problem.

**Cause.** To store one map, a gateway listed all that it had, several times. It fell ever further behind, until the rank dropped its oldest. It also went track by track, and acked only at the end.

**Fix.** Maps are stored in batches, the oldest steps first, and each batch is acked. A write looks only at its own notes. The maps are measured against the store's limit only when enough has been written to fill the room that was left. The status names a backlog from a quarter of a rank's room on.

These are milliseconds for each map of 20 by 20 samples, with 24 tracks and one gateway. Each is from one run on a busy machine.

| Maps stored | 120 | 960 | 2,040 | 12,000 | 24,000 |
|---|---|---|---|---|---|
| Before | 2.5 | 11.3 | 14.3 | | |
| After | 0.52 | 0.43 | 0.32 | 0.41 | 0.36 |

Several gateways still send each other the names of all their notes, but now for each batch and not for each map. That was not timed.

**Test.** `tests/tracks/test_many_maps.py` counts the notes that are listed, and checks the order and the status. It failed before.

**Cost.** Maps may pass their half of the store by 1/128 of its limit.
