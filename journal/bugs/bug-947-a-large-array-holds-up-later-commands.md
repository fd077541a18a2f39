# Bug 947: one large array holds up everybody's later commands

State: partly fixed

[The project's records](../rare-cases.md) admitted it. Commands went on applying while an agent was down, but only up to the first that had a large array.

**Cause.** Ranks passed entries to each other, but only a node's agent fetched arrays. A rank holds an entry only once it holds its arrays, and the log has one order.

**Fix.** Once some rank has lacked the entry for a second, the ballot's relay passes its arrays on too (`rank/log/array_relay.py`). That covers an agent that is down, cut off, or much slower than the first.
One broadcast of the whole would stop a step and give every rank a copy. So each ballot passes a slice, and a node's ranks write it to one file with no name.

**Cost.** It moves 16 MB a second at most, and less while commands are over their rate, so 256 MB take 16 s or more. That time is charged to commands. We did not time a large one.
A node whose agent is merely slow holds the array twice until it applies.

A node with no shared memory for the array now keeps it on [its disk](../waiting-on-disk.md), and the ranks map it from there. That holds for its agent and for the relay. It took no new wait, and we did not time it.

**What is left.** A node whose disk is full too can't apply it, and nor can any if every copy is lost. The command has been acked, so it may not be passed over, and later ones wait. A take-over can skip it.
Private memory would serve the first case, but at a copy for each rank it could end the job. Where all agents share cores, the first to fetch it still goes at the budget's pace, which only speed work can help.

**Tests.** `tests/bulk/test_behind_an_array.py` runs real processes, since the simulator has no large arrays. A folder in the file's place stands in for full memory there. `tests/bulk/test_blob_file.py` has the agent's half.
