# Bug 946: after `vouch_for_writes`, a client's write can end the job

State: fixed

[The project's records](../rare-cases.md) admitted it. If one rank's array no longer fits its layout, a stock write ends the job. With no vouching the job goes on. The solver has broken its word, but it is a client's command that sets the end off.

**Cause.** Vouching spares the reduction in which ranks agree that all can write. When one fails, the others have written and gone on. Only a resume can then apply the command whole, at one step.

**Fix.** [`vouch_for_writes` is gone](../vouching-removed.md), which also gives the cost. Such a write is `rejected` on all ranks, and a handler that raises is `failed`.
A reaction's own exception still comes out of `apply`, as the manual says, but on all ranks and with the outcome saved.

**Test.** `tests/races/test_batches_of_writes.py`, and for Fortran `tests/embed/test_contracts.py`.
