# Bug 2244: A waiting branch took 25 s to notice SIGTERM

State: fixed

A model found it with an agent down, and a solver that handles SIGTERM. A batch system often allows only 30 s. The fix of [bug 1854](bug-1854-branch-outruns-its-gateway.md) caused it.

**Cause.** Rank 0 looks for the signal between its requests, and a gateway held each for 25 s.

**Fix.** A gateway holds one for a second while ranks are out of reach, and for 6 s while it waits for their rows. Rank 0 then asks again.

**Test.** `test_a_branch_that_waits_for_an_agent_soon_notices_sigterm` failed before.

**Cost.** None.
