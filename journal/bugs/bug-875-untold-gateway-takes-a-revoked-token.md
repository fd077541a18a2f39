# Bug 875: a gateway that couldn't be told takes a revoked token

State: shown to be impossible

**Found by.** A model, reading the records of release cdf9a99a.

**How it showed.** A gateway with its own copy of the folder is down during `token revoke`, which exits with 1 and names it. When it starts, it takes the token.

**Cause.** Nothing that it reads has changed.

**Fix.** If any gateway was told, the log has the revocation, and no gateway that reads the log takes the token.
If none was, no fix is possible: the gateway's folder, log and messages are the same as if nobody had revoked anything. Only tokens that must be renewed would close that, and they would lock everybody out whenever the original folder can't be reached.

**Test.** `test_a_lone_gateway_that_could_not_be_told_refuses_the_token`, in `tests/system/test_revoking_for_good.py`, is expected to fail.

**Cost.** None.

Where the gateway's copy can be read, the failure of `token revoke` now names it as [the log's home](../one-home.md). See the last test in `tests/launch/test_home.py`.

Since 0.4.0, a gateway that starts also reads [the revocations in the user's state folder](../witness.md). So the proof, and the expected failure, now hold only for a machine that shares neither folder.
