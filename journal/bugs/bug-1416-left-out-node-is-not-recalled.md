# Bug 1416: a resume on fewer nodes, during an outage, loses the nodes' records

State: partly fixed

A model found it on real processes, testing the fix of [bug 1206](bug-1206-what-if-action-lost-in-an-outage.md), of which it is the rest. It is no regression.

**How.** The station was down across a resume that left out a node. The outage's steps became a named gap, and an alarm that was passed in them never acted, though that node's agent still held its answers.

**Cause.** `Relay.stand` and `Collector._catch_up` send a recall only to the living attempt's nodes.

**Fix.** A recall of an earlier attempt goes to every child. An agent that had none of its ranks answers nothing.

**Test.** `test_a_resume_on_fewer_nodes_in_an_outage_loses_no_step`, in `tests/past/test_last_faults.py`, failed before.

**Cost.** A few messages to idle nodes after such a resume. If the node's agent has ended too, the steps are still a named gap.

**What is left.** A model that tested this saw a named gap if the left-out agent came back 4 s after the station, and for a middle attempt that ran only on nodes which the next left out. A recall waits a second for an earlier attempt. Asking again when such a node is heard has not been tried. The late agent is an expected failure in that test.
