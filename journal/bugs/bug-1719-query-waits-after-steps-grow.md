# Bug 1719: after steps grew longer, a lone query waited for up to 10 s

State: fixed

A model found it with a field that took 10 ms to fetch, a load at steps of 10 ms, and then steps of 1 s. The first query after that waited 8 to 10 s.

**Cause.** The budget spaces answers by a count of steps, which was about 50. Only the settling of a period works that out anew, and the first such period is mostly of the short steps.

**Fix.** Answers are also due once twice the planned time has passed, by the clock that the ranks' reductions give them all alike. The finder's first query then waited 4.0 and 2.0 s in two runs. What is left is the rests, which end after 3 s. Subscriptions still go by the count until a period has settled.

**Test.** `test_a_query_does_not_wait_for_a_count_of_steps_that_have_grown_longer`, in `tests/simulator/test_urgent_entries.py`, failed before.

**Cost.** One addition and one comparison at each ballot that has questions.
