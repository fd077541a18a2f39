# Bug 2909: clients that asked once were refused for their token's runaway

State: fixed

A model saw `test_a_runaway_client_starves_nobody` fail about once in twelve runs on crowded cores. Another rebuilt that test on virtual time, over 324 mixes of rates, costs and timings, and 17 of them refused a newcomer. That this is what happened on real processes is inferred.

**Cause.** Newcomers are spared if one other connection in their user's line has most of the work. All 17 had a runaway whose queries cost four times their guess. Those then counted as expensive, and waited in another line. The newcomers were left alone behind the runaway's debt, and looked like a growing crowd.

**Fix.** They are also spared if their user's account is full, and over half of it is held by one connection that has no line there.

| Rule | Mixes with a refusal | |
|---|---|---|
| Before | 17 | |
| Spare them whenever one other connection holds half | 3 | A crowd that joins a runaway then waited 0.307 s, where its test allows 0.3 |
| **Only if that one has no line** | 6 | Kept |

**An earlier guess** was that nobody may borrow in the first 3 s of refusals. That rule was left as it is.

**What is left.** The six are at the lowest rate, at which the 39 newcomers alone ask for several seconds of income within one.

**Test.** `test_nor_are_they_once_its_queries_have_proved_expensive_and_left_their_line`, in `tests/overload/test_admission.py`. Three of its four cases failed before.

**Cost.** One look at a user's connections for each sweep of a backlog.
