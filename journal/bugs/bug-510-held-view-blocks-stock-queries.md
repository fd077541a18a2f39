# Bug 510: a view that is held back blocks its connection's stock queries

State: fixed

Found by a model, testing the fix of [bug 474](bug-474-failing-slow-view-unbounded.md). Three threads shared a client, and one polled a cheap view of the simulation's own while such views were held back.
Another's `max` then waited up to 2 s, and a third or more were refused. On a connection of their own they took 0.1 s at most.

**Cause.** By reading, the queue offers only a connection's first query, and a held view stays first until it is shed.

**Test.** The third in `tests/agent/test_slow_views.py`.

**Closed by [the fair scheduler](../fair-scheduler.md).** Dear and untimed queries wait in lines of their own, so a connection's other queries pass them.
