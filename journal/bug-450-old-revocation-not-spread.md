# Bug 450: a token that 8e7a9b2 had revoked still steered at a gateway with its own folder, and couldn't be revoked again

State: fixed

Found by a model, testing upgrades. It is what [bug 88](bug-88-revoked-token-still-steers.md) left behind.

**Cause.** That release revoked a token by deleting its file, which leaves nothing to spread. Revoking again looked the name up only in the operator's folder, and gave up.

**Fix.** `token revoke` also gives the name to each gateway, which revokes what its own copy has. That covers tokens that were issued on such a copy too.

It can't happen unasked: a token that one folder lacks may have been revoked there, or issued in the other. So the changelog says to revoke such users once more.

**Test.** `tests/found/test_token_revoked_before_the_upgrade.py`, which failed before. It would have accepted a changelog row alone, and now asks for the refusal.

**Cost.** A mistyped name waits for gateways that don't answer before it is refused.
