# Bug 1855: A branch with shorter steps applied one command from beyond its end

State: fixed

A model found it. Of three writes at the parent's times 136, 138 and 140, a branch to time 124 applied the first alone.

**Cause.** The log was cut by the parent's model times, which say nothing once a change has altered the time step.

**Fix.** A changed branch that ends by time inherits every command, and the ranks give up those whose steps they don't reach. An unchanged one is still cut by the parent's times, which are its own. Otherwise a look back at a long run would have to give up, and log, thousands of commands.

**Test.** `tests/past/test_branch_ends.py` skips a doubling of the time step. It failed before.

**Cost.** Such a branch's history lists all later commands, as `skipped`.
