# Bug 1854: A branch outran its gateway, so its alarms acted late and its results were cut short

State: fixed

A model found it with a record of a 400 by 600 map at each step. An action came 270 steps late, and a gauge lacked up to 264 last steps when `start` returned.

**Cause.** Nothing held the ranks back. In a live run the budget does that, and a branch has none.

**Fix.** A branch with an end [waits for its gateway](../branches-wait.md) at every eighth step, and before it is seen to stand.

**Test.** `tests/past/test_branch_ends.py` freezes a gateway or an agent for 12 s, and kills all agents as soon as the branch stands. It failed before.

**Cost.** About 4 ms for each wait, and a branch stops while no gateway answers.
