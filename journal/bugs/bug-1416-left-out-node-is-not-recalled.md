# Bug 1416: a resume on fewer nodes, during an outage, loses the nodes' records

State: open

A model found it on real processes, testing the fix of [bug 1206](bug-1206-what-if-action-lost-in-an-outage.md), of which it is the rest. It is no regression.

**How.** The station was down across a resume that left out a node. The outage's steps became a named gap, and an alarm that was passed in them never acted, though that node's agent still held its answers.

**Cause.** `Relay.stand` and `Collector._catch_up` send a recall only to the living attempt's nodes.

**Fix.** It was found too late for a change to be tested, so no fix was tried. A recall of an earlier attempt should go to every child.

**Test.** The first in `tests/past/test_last_faults.py` is a strict expected failure.
