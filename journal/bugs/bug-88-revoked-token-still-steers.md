# Bug 88: a revoked token still steered on a gateway with its own copy of the folder

State: fixed

Found by two models, testing the operator's tools and the clients. `token revoke` said "Revoked", and the token went on steering, even after
`tokens/` was copied again as the manual says.

**Cause.** Revoking deleted a file. `cp` and plain `rsync` carry no deletions, and nothing told the gateway.

**Fix.** Revoking renames the token's file to `DIGEST.revoked`, which wins over any `DIGEST.json`. So the set only grows, and copying in either
direction spreads it. The command also swaps the set with each gateway over the link that the run's secret protects. Gateways swap it with each
other before they serve, and every second. If a gateway can't be told and has never run from this folder, the command exits with 1 and names it.

Putting revocations in the log was the other choice. It would make revoking depend on the log's health, and tokens outlive runs.
A lone gateway that is down, with its own copy, can't be reached by anything, hence the failure there. An exception for loopback addresses became
[bug 240](bug-240-revoke-trusts-a-gateway-that-is-down.md).

**Tests.** `tests/system/test_revoking.py`.

**Cost.** One new message. With several gateways, each dials each other once a second, and a start waits up to 0.7 s for a frozen one.
