# Bug 1490: a frozen gateway kept its successor out of the records

State: fixed

Found by a model, testing as an operator. Three gateways shared the folder. The successor of a frozen one couldn't open its store of records, and after a second such host no series could be read. Release cdf9a99a has it too.

**Cause.** The fix of [bug 801](bug-801-frozen-gateway-keeps-the-lock.md) had `replace` void the locks, but only a lone gateway's, and only in the folder. So a lone gateway with a shared `--data` kept its successor from starting at all.

**Fix.** The successor does that itself, in its own data folder, at its first start on the new host. `replace` can't: before the replacement is logged it may yet be refused, and afterwards the locks may be the successor's.

**Test.** `test_a_successor_takes_the_files_that_a_frozen_gateway_has_locked`, in `tests/launch/test_replacing.py`.

**Cost.** If the old gateway has yet to close its store, the successor copies it, as after a crash.
