# Bug 203: the last step was lost if an agent was down at the close, or restarted after it

State: fixed

Found by a model, testing ends and resumes. A crashed run's last step outlasted an agent's restart, and a closed run's did not.

**Cause.** Each rank removed its file as it closed, and the last removed the node's folder, so only an agent that had them open could serve them.

**Fix.** The files stay for as long as the folder. Ranks leave the folder alone if its agent has been killed, which they tell by the socket that an agent removes when it ends in good order.

**Test.** `test_the_last_step_outlasts_an_agents_restart` in `tests/client/test_watching.py`.

**Cost.** If a killed agent is never started again, that shared memory stays until the node's next run sweeps it, as after a crash.
