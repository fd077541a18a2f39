# Bug 159: a small object hid the cost of a large one

State: fixed

Found by a model, testing the budget. Polling 20 gauges made 32 means over millions of points look cheap, and they added 18 to
28%.

**Cause.** A price's key had no object in it, a leap counted only if the very next answer repeated it, and the loan had no limit.

**Fix.** The key has the object, whether there is a condition, the kind of region and the request's size. A leap counts if another
was recent. See [prices](../budget-prices.md).

**Test.** `tests/races/test_expensive_queries.py`. The tester's case added 4.3 ± 3.1%, and status said 4.2%.

**Cost.** There are more kinds to time at first.
