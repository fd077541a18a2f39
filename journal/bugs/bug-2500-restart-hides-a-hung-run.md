# Bug 2500: a restart hid a hung run for a minute

State: fixed

A model froze a solver, and restarted the gateway after 66 s. `status --health` then passed for another minute.

**Cause.** A gateway timed the stall from its own start, and so did an agent.

**Fix.** Agents report for how many whole minutes their ranks have stalled, so the roster changes only once a minute. An agent also notes in its first rank's shared memory when the stall began, and the node's next agent goes on from there. A stall that begins while no agent runs is timed from the first one that sees it.

We first thought that the ranks would have to write the time at every step. They need not, since an agent writes it, and only during a stall.

**Test.** `tests/races/test_status_of_a_hung_run.py`, all of whose cases failed before.

**Cost.** A roster has one more number for each node.
