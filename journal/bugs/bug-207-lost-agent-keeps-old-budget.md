# Bug 207: a raised budget didn't reach the ranks while one agent was down

State: fixed

Found by a model, testing faults. Status showed 100%, and about one command a second applied.

**Cause.** The ranks took the least of their nodes' budgets, and a node with no agent kept its old one.

**Fix.** A budget travels with the count of its changes, and the ranks take the newest. A station ignores an older one from a
gateway that lags.

**Test.** `tests/races/test_accounts.py` and `tests/budget/test_real_runs.py`.
