# Bug 452: on a resume, a command applied before the step that its sender had seen

State: partly fixed

Found by a model, testing the core. A client saw step 138, the rank died, and its next command went to another gateway, or a restarted one. The resume applied it at step 96.

**Cause.** A command waits for the step that its gateway has heard of. When the ranks answer, only the asking gateway heard each step. The others learnt it when accounts were settled, which a dead run never does.

**Fix.** Ranks note the step for their agent before they answer, so every gateway hears of it with the next report. And a Python client sends what it has seen with each command, which covers the time until then.

**What stays.** A connection that has seen nothing, or `curl`, is held only to what its gateway has heard. Closing that half second would need a message to every gateway before each reply.

**Cost.** One more write of a few dozen bytes in each step that answers.

**Tests.** `tests/found/test_command_applies_before_the_step_its_sender_saw.py`. Its `restarted` case and the test of the client failed before the fix. A second connection at `another` gateway passes once that has heard of the step. Sending at once still failed in three runs of four, and is expected to fail.

**Since format 4,** [the log states each fact](../history-states-facts.md). A resume asks the nodes for their newest step and logs it, and undecided commands wait for it. The case is in `tests/races/test_fences.py`.

**What no rule closes.** If every node is lost, and the gateway that gave the reply too, nothing that lives knows the step. Only its sender can then state it, with `seen`. Saving each step before it is shown would [stop queries with the log](bug-31-told-step-changes.md).
That is an expected failure in `tests/races/test_limits_of_resumes.py`.

**The gateway's marks could close it.** [Two designs were built](../saving-before-showing.md), and neither was kept. Syncing each step before it is shown slows queries, and a bound that is saved ahead can leave an acked command unapplied.
