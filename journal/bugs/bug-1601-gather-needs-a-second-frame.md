# Bug 1601: a gather waited minutes for a second lasting frame

State: fixed

A model found it with one stall of 200 ms while a rank kept the gather's frame. No chunk came in 60 s, with no debt and no error. The control took 3.1 s.

**Cause.** While nodes allocate their reserves, the gateway asks again. Each try was a new query, which after half a step demanded a newer lasting frame, and the ranks keep another only once they have repaid the last.

**Fix.** Each try carries the time of the first, as `Flight.first_asked_at`, and any lasting frame from then on will do.

**What failed, and what is left.** The finder's patch moved `arrived_at` back. That also decides whether a query has time for another try, so it got a field of its own. The test first compared the steps of the tries, which differ anyway, since a cheap solver keeps spare copies. One stall still delays the *next* gather's frame.

**Test.** `test_a_gather_that_asks_again_takes_the_frame_that_was_kept_for_its_first_try` in `tests/simulator/test_long_gaps.py`. Four tries asked for frames four times before.

**Cost.** A gather's step can be older by the time that the allocation took. It is never older than the request.
