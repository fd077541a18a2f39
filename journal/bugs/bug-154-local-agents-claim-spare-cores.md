# Bug 154: agents on one machine all claimed a spare core

State: fixed

Found by a model, testing the budget. With `--ranks 2 --nodes 2` on two cores, two clients doubled the step time while status said
3%.

**Cause.** An agent counted only its own node's ranks.

**Fix.** It also counts the live ranks in the run's other node folders on its machine. A core that ranks may use is spare only if
there is one for each agent. Where more agents than cores share them, each is charged that much more.

**Test.** `tests/agent/test_cores.py`. The tester's case added 3.7 ± 1.7% outside the solver's own work, and status said 3.7%.

**Cost.** Such runs serve fewer queries. Other runs and programs on the machine are still not seen.
