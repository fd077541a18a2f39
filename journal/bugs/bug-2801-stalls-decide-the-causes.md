# Bug 2801: the worst rank's stalls decided what steering's time had gone on

State: fixed

A model found it by reading, and in a model of 4,096 ranks. [The design's page](../stalls-at-scale.md) has the options and measurements.

**Cause.** Each part of a period's time was the greatest of any rank's. A stall of 30 ms among parts of a few ms thus chose how the total was divided, and with that whether the cost seemed fixed, so that the ranks should rest.
The total had a rule for stalls in a rank's calls, and none for those in an agent. A stall also raised the usual time by which the next one was judged.
In a period with a meeting, one rank's long commands counted in full, though no other rank had waited for them.

**Fix.** Ranks vote their parts clipped to the period before, beside the parts as timed. A leap counts only as far as the steps have lost more than the clipped parts explain. An agent's work follows the rule for calls, and both learn their usual time from clipped readings. A meeting's waits are at most what some rank has waited.

**Test.** `test_nor_are_the_stalls_of_agents`, `test_a_stall_that_no_step_has_waited_for_is_the_cause_of_nothing` and the test after it, in `tests/budget/test_sensor.py`. Each fails with its rule taken out. The limit on a meeting's waits has no test of its own.

**Cost.** A ballot has 14 more words. A new cost that the ranks' slack partly hides is divided among the old causes for one period.
