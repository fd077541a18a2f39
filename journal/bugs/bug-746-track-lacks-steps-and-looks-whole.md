# Bug 746: a track that lacked steps looked whole, and its durations shrank

State: fixed

A model found it, testing release cdf9a99a.

**How.** A sea that was wet for 6,782 s got 562 s. A track that lacked 96 steps was saved with `complete=1`.

**Cause.** `complete` counted only nodes. A step that the budget left out moved the track's clock on, so its time was never added.

**Fix.** Lacking steps are one more entry in the reply's `missing`, so every interface that refuses or marks a partial reply does so here. The next step that is folded stands for the time of those left out.

**Test.** `test_a_track_that_lacks_steps_is_incomplete_and_so_is_its_file`, in `tests/past/test_owed.py`, and `test_every_whole_reply_is_exact_among_random_faults[0.7]`.

**Cost.** Readers of such a track need `allow_partial`. That is common at the default budget with short steps, until [bug 757](bug-757-orders-are-thinned.md) is fixed. Working out the times takes a rank 0.9 µs a step for three tracks, by `timeit`.
