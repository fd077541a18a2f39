# Bug 240: `token revoke` reported success while a gateway with its own folder was down

State: fixed

Found by a model, testing the fix of bug 88. The token worked again when the gateway came back.

**Cause.** A refused connection at a loopback address was taken for a run that had not been started.

**Fix.** The exception is gone. The two can't be told apart, so the command says which gateway it couldn't tell.

**Test.** `tests/front/test_token_folders.py`. `tests/system/test_revoking.py` had expected success with two gateways down, and now expects them to be named.

**Cost.** Revoking before a run's first start exits with 1, though the token is revoked in the folder.
