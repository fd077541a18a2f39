# Bug 1002: a solver that takes long to give its arrays lost up to half of its time

State: fixed

[It was known](../audits.md) that a look of over 0.1 s could pass the budget. A model measured it in the simulator, with 100 ms steps and five probes a second.

| A fetch takes, s | Added before, % | Added now, % |
|---|---|---|
| 0.08 | 4.4 | 3.9 |
| 0.2 | 10.6 | 3.5 |
| 0.6 | 53 | 3.2 |

**Causes.** Answers were never spaced by over 2 s. The estimate of a fetch only doubled at each look, from nothing. A frame's first estimate left the fetch out, and made another that was not charged.
A gateway also took a batch for lost after 2 s, and then called its nodes unreachable.

**Fix.** Answers are as far apart as keeps fetching within seven tenths of the budget. A fetch of over 20 ms is believed once it has come twice. A gateway waits for the next answers, and raises `Overloaded` if they come after the query's timeout.

**Cost.** With a fetch of 0.3 s, the ranks answer every 8.5 s. That holds for queries of cheap fields too, while somebody keeps asking for the dear one.

**Test.** `test_looks_that_take_long_are_spaced_as_far_as_the_budget_needs` in `tests/simulator/test_meetings.py`.
