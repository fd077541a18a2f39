# Bug 1206: a resume in an outage lost the nodes' records, and a what-if's action

State: fixed

A model found it on real processes, testing the fix of [bug 1077](bug-1077-what-if-alarm-forgotten-in-an-outage.md), of which it is the rest. Another found the same loss in a plain run. Release cdf9a99a has it too.

**How.** In a branch, the station was down while the pond passed the limit and the logged `forget` was repeated. The job was then resumed from its newest checkpoint. The alarm never acted: the pond was 199 m, for a limit of 50.
In a plain run, the outage's steps became a gap, and an alarm that was passed in them never acted.

**Cause.** An agent dropped its backlog at a new attempt's first turn, and no gateway had been able to fetch it. `Alarms._to_test` also left out an alarm that was forgotten before the checkpoint.

**Fix.** Agents keep the turns of the last four attempts, within the same ten minutes and 64 MiB, and list those attempts. A gateway that could not take one's last turns recalls them afterwards, and an alarm passes no gap until then. Only testing the forgotten alarms had been tried first, and had failed.

**What can't be mended.** If the agent itself is down from the limit until the `forget`, no process ever has those values. Take one what-if that passes its limit just before the `forget`, and one that passes it just after. All that survives of them can be equal, and only the first may act. So the steps are a named gap, as in a live run.

**Test.** `test_an_alarm_of_a_what_if_acts_though_an_outage_lasts_until_a_resume_from_after_its_forget`, in `tests/past/test_what_ifs.py`, and `test_a_resume_in_an_outage_loses_no_step_that_the_nodes_hold`, in `tests/past/test_resumed_readings.py`.

**Cost.** The tree's catalogue lists those attempts. After such a resume, an alarm that has a gap acts about a second later. If the resume leaves out a node or restarts an agent, the steps are still a named gap.
