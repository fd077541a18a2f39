# Bug 319: arrays that came slowly held closing far beyond its 8 s

State: fixed

A model noted it while reading, and another reproduced it. With each block delayed by 3 s, closing took 30 s for one array and 36 s for twelve.

**Cause.** Only failed downloads were charged, and one that kept getting data had no deadline.

**Fix.** Each download has a deadline, and is charged the time by which it is slower than 20 MB/s. A flat 8 s would have left a healthy run's large acked arrays unapplied. If time runs
out, the ranks apply what their nodes hold, and 1.5 s is kept for saving the outcomes.

**Test.** `test_arrays_that_come_slowly_do_not_hold_closing_up`, in `tests/rank/log/test_endings.py`, with real roles and a delay patched into rank 0. It failed before, and passes.
