# Bug 1950: a long outage, or an agent's end within one, lost records' rows

State: fixed

The project's records admitted it. A model showed the second form on release 0.3.0: the gateway was down as the job ended, the agent left 3 s after its SIGTERM, and a record lacked its last 41 steps.

**Cause.** No gateway told the nodes what it had. So an agent kept every answer in its own memory for ten minutes or 64 MiB, stored or not.

**Fix.** Gateways say once a second what a majority of them hold, and [only that may leave a node](../waiting-on-disk.md). An agent writes what is overdue to the run's folder, and the rest as it ends. The next agent offers it, even to a later attempt.
If the run has ended unheard, the agent also leaves its shared memory in place, where the last snapshots of the tracks are.
The status names a backlog of 4,096 steps or more.

**The same mistake elsewhere.** While a store was full and an alarm was armed, the gateway let unwritten rows go, and never asked for them again. It now recalls them once it has room.

**What is left.** An agent that is killed in an outage loses the rows of its last 3 to 7 s, as a named gap. So does a node whose disk is full, beyond 128 MiB. Ranks keep little while their agent is down, as before.

**Test.** `tests/past/test_long_outages.py`.

**Cost.** Keeping one answer takes an agent 4.2 µs, where it took 3.7. Each gateway sends each node one small message a second while records move.
