# Bug 1626: one user's `totals` held up everybody's kept views and contours

State: fixed

A model sent 2,000 nested polygons, and hung up after 3 s. Two other users' requests, with timeouts of 5 s, waited 73 to 77 s.

**Cause.** All such work shared one thread, and neither a job nor the wait for the thread had a deadline.

**Fix.** Four threads share it, and each user has one at a time. A request waits for a thread only until its timeout. Totals stop between two features once their time is up or their sender has gone.

**What failed, and what is left.** Contours that have begun can't be stopped.

**Test.** `test_slow_pictures_hold_nobody_beyond_their_timeout` in `tests/front/test_contour_turns.py`, and one in `tests/client/test_kept_views.py`.

**Cost.** Totals that take longer than their timeout are now refused, and need a longer one.
