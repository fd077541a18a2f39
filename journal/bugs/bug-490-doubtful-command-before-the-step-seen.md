# Bug 490: a command in doubt was logged after the resume, and applied before the step that its sender had seen

State: fixed

Found by a model, testing the operator's tools. The gateway and the solver crashed together, and the client's command was in doubt. It had seen step 200, and the resume applied the command at step 30.

**Cause.** A gateway ignored what a client had seen of an earlier attempt.

**Fix.** The Python client says how long ago each command was given. If that was before the gateway saw the resume begin, the command waits for the step, as it would if it had been logged at once.

**Rejected.** Always heeding the step. Commands apply in order, so one new command from a client that had been idle would hold up everybody's until a resume from an old checkpoint had got that far again.
Heeding it for every command that is sent twice has the same fault, since the first copy after a restart often goes to a dead connection.

**What stays.** A gateway that starts only after the resume has begun can't tell when that was, and holds the command only to what it has heard. Nor can one of several gateways: see [bug 513](bug-513-late-gateway-holds-a-new-command.md). The same goes for a command that is in doubt through two resumes.

**Test.** `test_a_command_in_doubt_follows_what_its_sender_saw_and_a_later_one_need_not`, in `tests/found/test_command_applies_before_the_step_its_sender_saw.py`. Its first case failed before. The finder's script passes. The next test there, of a gateway that starts later, is expected to fail.

**Since format 4,** [the log states each fact](../history-states-facts.md). A command whose sender saw further than the new attempt has come is refused for good, at any gateway. The case is in `tests/races/test_fences.py`.
