# Bug 878: one watcher's detailed polygons froze the gateway

State: fixed

**Found by.** A model, testing release cdf9a99a.

**How it showed.** Beside 40 subscriptions to polygons of 4,000 vertices, another user's map fell from 19 updates a second to 2.9, and probes waited up to 2.8 s. Agents left the gateway as silent.

**Cause.** Each update was planned anew on the gateway's loop, before admission, and at nobody's expense.

**Fix.** Plans for long arguments are kept, up to 8 MiB of arguments. Making them takes at most 30% of the loop's time for one user, and 50% for all.
In one run after the fix, the map had 13.8 updates a second, and no probe waited over 0.2 s. One plan still holds the loop for as long as it takes.

**Test.** `tests/races/test_long_arguments.py`.

**Cost.** An ordinary query pays about 0.07 µs, by `timeit` of the added lines. Many new polygons at once take about three times as long, and may be refused at their timeout.
