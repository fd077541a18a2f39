# Bug 1412: after everything was killed, `orders()` lacked the last confirmed orders

State: fixed

A model found it on real processes. The release can't list orders with no ranks.

**How.** All processes were killed just after a `forget` and a new alarm were confirmed. The restarted gateway listed the forgotten order, and not the new one.

**Cause.** With no ranks it read the store's copy of their list, which is written four times a second.

**Fix.** It applies the log's later orders to that copy. The first version left out a run's first order, and the lookup of a track by its name, which then gave an earlier track's map.

**Test.** The last two in `tests/past/test_lone_gateway.py`.

**Cost.** With no ranks, `orders()` reads up to 4,096 entries.
