# Bug 111: Groups and `query_all` ignored their timeout

State: fixed

Found by a model, testing the clients. With the gateway paused, a list of 20 with `timeout=1` took 21 s to fail.

The blocking client refreshed its list of objects for every item, and each refresh waited a second.

It now asks once for each call, for half of the call's time at most, and takes that from an explicit timeout. The test
in `tests/client/test_slow_and_cut_off.py` failed before and passes now, as does the case that showed it.
