# Bug 2852: at 1,000 nodes, one message of answers held a gateway for 300 ms

State: fixed

A model found it by timing each callback of a gateway and a station with the real CPU clock, in the simulator. That had 1,000 nodes, 31 stations, steps of 1 s and 400 small queries a second.

**Cause.** Only the sweep was bounded. The last station's answers ended all of a boundary's queries in one callback, and each partial reply went through all members again, and unpacked each one's ranks.
The sweep also went through all stations for each waiting query.

**Fix.** Answers may end queries for 20 ms between two sweeps, and the next sweep takes the rest. `gateway/absences.py` makes one list of gaps for all replies that lack the same ranks. The sweep asks about stations once for each batch.

| One run of each | The longest callback for answers, ms: before | After | The gateway's share of a core: before | After |
|---|---|---|---|---|
| No fault | 10 | 10 | 0.11 | 0.11 |
| A frozen station | 27 | 23 | 0.12 | 0.12 |
| 250 frozen agents | 301 | 22 | 0.36 | 0.17 |

No callback of a station took over 5 ms, since its work grows only with its cell.

**A wrong guess.** The first run showed a sweep of 589 ms. The simulator had replaced the clock that bounds it.

**Not measured.** The load had no subscriptions, status requests or thousands of parked queries. A query's followers, up to 1,024, are still answered in one turn.

**Test.** `test_a_gateway_turns_to_other_work_while_it_finishes_a_boundarys_queries` and `test_replies_that_lack_the_same_nodes_share_one_look_at_the_members` in `tests/simulator/test_long_gaps.py`.

**Cost.** A reading of the CPU clock for each query that ends.
