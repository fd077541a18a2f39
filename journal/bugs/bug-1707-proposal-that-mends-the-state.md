# Bug 1707: a proposal that changes the state can make a replay differ

State: open

A model found it by reasoning, while fixing [bug 1706](bug-1706-taken-back-write-leaves-a-trace.md).

**Cause.** The library calls the proposal on states that depend on when a command arrives. A write that runs ahead has a call before it and one after it, where a replay has only the second. A write that another rank rejects has been proposed on too. If the proposal changes state that it doesn't rebuild whole, each of those calls has an effect.

**Fix.** None is possible at an acceptable price, so it is a contract. Three ways were weighed.

- Never to propose on a write that may be taken back needs the vote first, and so a second reduction at each step that has a write. Built-in writes promise to add none.
- To restore everything needs a copy of all fields for each write, and still misses the solver's other variables.
- To propose before every write, in replays too, makes the calls alike, but costs a pass over the state for each of up to 256 writes in a step.

Changes in the written cells are taken back, which covers the usual case. The checking mode tries each waiting write, proposes, takes the write back, proposes again, and raises if any field differs. It doesn't find a proposal whose only effect comes before the write.

**Test.** `test_what_the_proposal_changes_in_other_cells_is_taken_back_too`, in `tests/rank/commands/test_batches.py`, is expected to fail. `test_a_proposal_that_mends_the_state_because_of_a_write` tests the checking mode.

**Cost.** The checking mode copies all fields twice for each of up to eight waiting writes.
