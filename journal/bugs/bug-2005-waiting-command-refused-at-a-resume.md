# Bug 2005: a console's command that waited through a resume was refused as too late

State: fixed

A model found it, testing an earlier fix. A page over HTTPS reconnects by itself. If the resumed job's gateway was up before its ranks, the waiting command got "the run has ended".

**Cause.** The log stays sealed until the ranks attach, and its refusal is final.

**Fix.** A login names the job that holds the port. If that has changed since the command was sent, the page holds the command while the run is `waiting` or `ended`, and offers **Withdraw** as in any outage.
The gateway's refusal stays final, since it can't know that a resume is coming, and a program must not wait for ever at a run that is over.
A command that may already have left the page is not held, because only the log can say what became of it.

**Wrong steps.** I expected the state `ended` there, and a new gateway says `waiting`. The wait also first came before the one for another tab's command, which kept the page from saying that it waited for that tab.

**Test.** `test_a_command_that_waits_through_a_resume_waits_for_its_ranks_too`, in `tests/console/test_outages.py`.

**Cost.** One more request for such a command.
