# Bug 1416: a resume on fewer nodes, during an outage, loses the nodes' records

State: fixed

A model found it on real processes, testing the fix of [bug 1206](bug-1206-what-if-action-lost-in-an-outage.md), of which it is the rest. It is no regression.

**How.** The station was down across a resume that left out a node. The outage's steps became a named gap, and an alarm that was passed in them never acted, though that node's agent still held its answers.

**Cause.** `Relay.stand` and `Collector._catch_up` send a recall only to the living attempt's nodes.

**Fix.** A first fix sent the recall to every node, and waited a second for it. That missed a node that came back later, and a middle attempt that ran only on nodes which the next left out. Now each agent offers the earlier attempts that it holds, whenever it links. If that agent has ended, the steps are still a named gap. See [what a result covers](../what-a-result-covers.md).

**Test.** The first three in `tests/past/test_last_faults.py`: a late node, a middle attempt, and an alarm that acts late.
