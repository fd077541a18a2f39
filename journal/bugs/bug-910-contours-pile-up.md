# Bug 910: one watcher's contours filled the gateway's memory, and held up tiles

State: fixed

A model found it, testing release cdf9a99a. 48 requests at once grew a gateway by 702 MB, and another user's tile waited 5.6 s.

**Cause.** Each request unpacked its window, which nothing counted, and then queued for the one thread that also draws tiles.

**Fix.** A user has one picture at a time, which is counted until it has been traced. Their other requests wait before they fetch anything, and are refused at their timeout. Tracing has its own thread.
One turn for all users would bound memory more tightly, but a user whose window waits for the budget would then hold up the rest.

**Test.** `tests/front/test_contour_turns.py`.

**Cost.** A user's requests no longer fetch side by side, so each waits for its own step, and the end of a large burst is refused. One request can have 64 levels.
