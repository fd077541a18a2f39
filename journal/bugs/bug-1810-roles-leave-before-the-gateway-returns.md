# Bug 1810: a node's roles did not wait for a frozen gateway

State: fixed

A model found it in release 0.3.0, with the gateway frozen as the job ended. The agent left 3 s after its SIGTERM, though the manual promised two minutes, and the final map was lost.

**Cause.** A gateway that doesn't answer was taken for one that has ended.

**Fix.** A role goes on waiting while a gateway is silent, and gives up early only if its port refuses. That leaves a gateway that is down and comes back, which needs the nodes to know what has been saved, and is [bug 1950](bug-1950-long-outage-loses-rows.md).

**Test.** A case of `tests/launch/test_collecting.py` failed before.

**Cost.** If the gateway's host is lost, the nodes' roles of a run with monitors take two minutes to end. A further SIGINT ends them at once.
