# Bug 2102: over HTTP, the contours of a track ignored `seen`

State: fixed

A model found it by reading, and another showed it on a real run: a request that had seen step 108 got the contours of step 9.

**Cause.** Each route copied `seen` into its own queries, and this one did not.

**Fix.** `http.ask` now adds it to every query, whichever route made that.

**Test.** `test_contours_of_a_track_go_by_what_their_sender_has_seen`, in `tests/front/test_gis.py`, failed before in both lanes.

**Cost.** None.
