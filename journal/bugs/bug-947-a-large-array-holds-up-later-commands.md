# Bug 947: one large array holds up everybody's commands while an agent is down

State: open

[The project's records](../rare-cases.md) admitted it. Commands go on applying while an agent is down, but only up to the first that has a large array.

**Cause.** Ranks pass entries to each other, but only a node's agent fetches arrays. A rank holds an entry only once it holds its arrays (`Payloads.hold`), and the log has one order.

**Fix.** None was tried. The ranks could broadcast the array, as in a resume, but that would come out of the step.

**Test.** `tests/bulk/test_behind_an_array.py` runs real processes, since the simulator has no large arrays. The agent stays down, so no race decides it. Behind a small scatter, the other user's command applies.
The records also name full shared memory, agents that share cores, and the loss of every copy. Those have no such test.
