# Bug 2905: equal queries missed the ranks' answer with the one that they followed

State: fixed

A model found it when the fix of [bug 2903](bug-2903-held-query-outlives-its-deadline.md) made a test fail. The ranks answered once in 17 s, and equal queries had 10 s each. Only 11 of 48 were served, and none for 72 s.

**Cause.** A query follows an equal one that is on its way to the ranks. If that one's deadline came before the boundary, its answer was dropped. Its followers were put in the next batch, which had already been missed.
The test had passed with the same 11 answers, because the simulator's `Stream` counts only replies and `Overloaded`. The 24 timeouts that bug 2903 caused were left out of its share.

**Fix.** A query follows only one that will wait as long as itself, or for a whole gap between answers. Otherwise it is sent by itself. Now 25 of the 48 are served, which is about the part of each gap that 10 s cover.

**What was not built.** The follower with the most time could take the leader's place. That keeps the sharing, but moves a flight's bill and memory between connections.

**Test.** `test_looks_that_take_long_are_spaced_as_far_as_the_budget_needs`, in `tests/simulator/test_meetings.py`, failed between the two fixes.

**Cost.** Where timeouts are shorter than the gap between answers, equal queries in different batches are each answered.
