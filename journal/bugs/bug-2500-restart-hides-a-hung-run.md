# Bug 2500: a restart hid a hung run for a minute

State: open only if every agent restarts too

A model froze a solver, and restarted the gateway after 66 s. `status --health` then passed for another minute.

**Cause.** A gateway timed the stall from its own start.

**Fix.** Agents report for how many whole minutes their ranks have stalled, so the roster changes only once a minute. A restart of all the agents still starts the count anew. Mending that needs the ranks to write the time at every step, which has not been tried.

**Test.** `tests/races/test_status_of_a_hung_run.py`, of which two cases failed before. The third is expected to fail.

**Cost.** A roster has one more number for each node.
