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

**Test.** `tests/simulator/test_twice_what_fits.py`, whose case with a fixed cost is expected to fail.
