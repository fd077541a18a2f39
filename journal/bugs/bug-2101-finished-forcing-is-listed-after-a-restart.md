# Bug 2101: a gateway that had just started listed a finished forcing as active

State: partly fixed

A model suspected it from the code, and another showed it in the simulator with three gateways. `run.active()` listed a forcing whose series had ended seconds before.

**Cause.** A forcing ends at a model time, and the log has only the time of its last command. A gateway that had not heard from the nodes yet went by that.

**Fix.** The list, and the history's list of forcings, wait until the gateway has heard the model time, or knows that there are no ranks to hear.

**What stays.** With no node left, the time of the last command is still all that is known, so a forcing that ran out after it is listed.

**Test.** `tests/races/test_active_after_a_restart.py` failed before. Its case with no node is expected to fail.

**Cost.** Just after a gateway's start, these lists wait for the nodes, or about 4 s if there are none.
