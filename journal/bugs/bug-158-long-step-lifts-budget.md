# Bug 158: a long step switched the budget off

State: fixed

Found by a model, testing the budget. During a step of 5 s among short ones, clients on the rank's core added 36 to 60%.

**Cause.** After 1 s with no new step, the agent charged nothing and the gateway sent everything, though the ranks were computing.

**Fix.** Work is free only while no rank computes. Otherwise the gateway works out the income itself, since no ballot comes, and
the ranks later set the long step's income against what the agents did in it. Status now divides by all the time that has passed;
it had read 122% after a stall.

**Test.** `tests/races/test_expensive_queries.py` and `tests/grant/test_grant.py`. The tester's case read -4.5 ± 20%, too noisy to
prove the limit, with 78 queries answered.

**Cost.** A run that hangs in a loop looks the same, so on shared cores it is inspected at the budget's pace.
