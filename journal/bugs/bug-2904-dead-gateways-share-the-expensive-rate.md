# Bug 2904: dead gateways kept their parts of the rate for expensive queries

State: fixed

A model found it by reading. In the simulator, a user of the last of three gateways had 21 slow views in 90 s, just as when all three were up.

**Cause.** The rate was divided by the number of gateways in the cluster's settings.

**Fix.** It is divided by the number that some station has a link to, which the stations' timings already say. Debts follow the change, as they do any other of that rate.

**What is left.** A live gateway with no expensive work still keeps its part.

**Test.** `test_the_last_gateway_has_all_of_the_rate_for_expensive_queries`, in `tests/simulator/test_refusals.py`. That user now has over twice as many.

**Cost.** None that was measured. The count is taken a hundred times a second at most.
