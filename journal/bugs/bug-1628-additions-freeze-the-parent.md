# Bug 1628: a branch's additions froze its parent's gateway, or timed out

State: fixed

A model added 1,000 records, and other users' queries failed for over 20 s. With 120 arrays of 80 KB, `branch` timed out and blamed the gateway.

**Cause.** All additions were checked in one turn of the loop, and each one applied and encoded all earlier ones again. They also went in one message, whose size nobody checked.

**Fix.** The gateway adds to one list of monitors as it goes, and lets the loop turn after each addition. The client keeps back every array that is over its share of the message, as it did for large ones, and refuses at once what still doesn't fit.

**What failed, and what is left.** Sending pages was considered. Each page would need the definitions and names of all before it.

**Test.** `tests/races/test_large_requests.py`. Sixty additions applied 5,310 monitors before.

**Cost.** None.
