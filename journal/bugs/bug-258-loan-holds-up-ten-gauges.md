# Bug 258: after one costly query, its user could not read ten gauges

State: fixed

Found by a model, trying to break the budget's fixes. The first query of them was refused for 30 s.

**Cause.** Any untimed query of points was feared to take 25 ms, and such queries wait while their user's loan is repaid.

**Fix.** The fear is now 0.1 µs a point, by the count in the last frame. That user's untimed own views and large reductions on a
mesh still wait, unless the agent has a spare core.

**Test.** `tests/races/test_expensive_queries.py`.
