# Bug 1856: A look back at a what-if never applied a command

State: fixed

A model found it with a look back, by time, to before the what-if's alarm had acted. Even `advance` waited for ever.

**Cause.** The ranks gave up the firing's entry at the end, but still waited for the step of its action, which had run out of turn.

**Fix.** They give up the action too. Reading that code showed a second fault: a firing that was given up still counted, so the alarm was listed as fired at a step beyond the end, and could never act. It is now tested anew.

**Found on the way.** Giving up entries did not count as a batch. So only some ranks told the next ballot how far they had applied, and the job ended with a complaint about the solver's calls. That test showed it once other changes had moved its timing.

**Test.** `tests/past/test_branch_ends.py` goes on from such an end, through a crash and a replay. It failed before.

**Cost.** None.
