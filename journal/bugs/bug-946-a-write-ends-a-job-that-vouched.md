# Bug 946: after `vouch_for_writes`, a client's write can end the job

State: open

[The project's records](../rare-cases.md) admitted it. If one rank's array no longer fits its layout, a stock write ends the job. With no vouching the job goes on. The solver has broken its word, but it is a client's command that sets the end off.

**Cause.** Vouching spares the reduction in which ranks agree that all can write. When one fails, the others have written and gone on. Only a resume can then apply the command whole, at one step.

**Fix.** None was tried.

**Test.** `tests/races/test_broken_vouching.py`. A reaction that raises ends such a job too. That case was left out, because its control failed: with no vouching, the reaction's own exception comes out of `apply`.
