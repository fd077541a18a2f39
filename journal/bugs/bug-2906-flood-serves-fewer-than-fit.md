# Bug 2906: where boundaries have a great fixed cost, a flood has fewer queries served than fit

State: open

A model found it in the simulator, measuring the target that twice the load that fits should have 90% as many served.

**How.** Twelve ranks share three cores, and a query takes 0.5 ms of each rank. Each load ran for 30 s or 40 steps, and was then measured for as long. The table gives the queries served in a second, and the step time added.

| Steps | Fixed cost of a boundary | A load that fits | 40 a second | 100 a second | Last refusal after the flood |
|---|---|---|---|---|---|
| 0.1 s | None | 19.1, at 4.3% | 20.3, at 4.6% | 20.4 | 0.1 s |
| 1 s | None | 20.6, at 4.3% | 21.3, at 4.5% | 21.1 | 1.0 s |
| 3 s | None | 20.5, at 4.3% | 21.9, at 4.6% | 22.6 | 0.8 s |
| 1 s, on frames behind three gateways | None | 23.6, at 3.7% | 26.6, at 5.6% | 22.8 | 1.6 s |
| 0.1 s | 4% of a step | 15.3, at 5.1% | 11.0, at 4.5% | 11.0 | 0.9 s |
| 1 s | 4% of a step | 14.5, at 5.0% | 9.7, at 4.0% | 10.6 | 5.7 s |

So the target holds where the cost is marginal, and is missed by a quarter where much of it is fixed. In the last row the load that followed, of 10 a second, was still refused after 3 steps and 2 s.

**Cause,** by reading. A flood is held to 90% of the budget, and at times to half of its rate, where any other load may reach 96%. A cadence of two leaves half of the fixed cost, so all of that margin comes off the queries.

**Not tried.** Holding a flood to the ceiling too would gain 0.3 points of about 0.6. The margin is for the sensor's errors, so it should stay until those are smaller.

**A second case.** On a slow host, a flood of 900 queries a second should get as many answers as a load of 330 that fits, from its 15th second to its 35th. That held on two seeds of four, and [a second wake at each boundary](../review-of-tests-after-the-speed-work.md) then ended it on the test's own. Without that wake it holds on three seeds of four, and seed 1 gets 68% as many. The table is from the time with the wake. The flood is still repaying its onset in those seconds, at 3.7 to 4.0%.

| Tried | Answers on that seed, where 6,264 are needed | Also |
|---|---|---|
| Nothing | 5,822 | |
| Cut a flood to 70% of what fits, in place of 50 | 6,124 | |
| To 85% | 6,425 | An overload's first 20 s added 5.3 and 5.5% |
| To 50% only while overdrawn | 5,943 | |
| Cut a second before the credit runs out | 5,465 | |

The one that passes breaks the 5%, so none was kept. A flood has to run up less debt, which takes a smaller credit at long steps.

**Test.** `tests/simulator/test_twice_what_fits.py`, whose case with a fixed cost is expected to fail. So is `test_a_flood_gets_as_many_answers_with_another_seed`, in `test_held_back.py`.
