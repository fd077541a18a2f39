# Bug 2103: after a restart, the status showed the budget of the run's start

State: fixed

It was a lead, and a model reproduced it: all roles were killed, and a gateway came back before its log had a quorum. The status gave 0.05 after a confirmed 0.2.

**Cause.** With neither the log nor the ranks to go by, the gateway fell back on `cluster.json`.

**Fix.** The status then has no budget. The shell and the console say that it is not known, and the metrics leave it out.

**Test.** `tests/races/test_budget_after_a_restart.py` failed before. The finder's script wants 0.2 and nothing else, so it still fails: it now sees no budget. Only the log can vouch for one.

**Cost.** `status.budget` can be `None`.

**The lead's other half** said that a resume from a later checkpoint can replace a revised failure's text. It did not in 24 cases in the simulator, which varied the kind of failure, the number of ranks and the number of later commands. That stays a lead.
