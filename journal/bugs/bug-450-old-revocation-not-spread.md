# Bug 450: a token that 8e7a9b2 had revoked still steered at a gateway with its own folder, and couldn't be revoked again

State: fixed

[An earlier release's token now counts only where the original folder vouches for it](../console-sessions.md#tokens-of-earlier-releases). The rest of this page is from before that.

Found by a model, testing upgrades. It is what [bug 88](bug-88-revoked-token-still-steers.md) left behind.

**Cause.** That release revoked a token by deleting its file, which leaves nothing to spread. Revoking again looked the name up only in the operator's folder, and gave up.

**Fix.** `token revoke` also gives the name to each gateway, which revokes what its own copy has. That covers tokens that were issued on such a copy too.

**What is left.** Until somebody revokes that user again, the token steers at such a gateway, as it did before the upgrade. This page first called the bug fixed all the same.

**Why that can't be mended.** The old `revoke` deleted one file and wrote nothing, and a token's file doesn't say in which folder it was issued. So the gateway's folder is the same, byte for byte, whether or not
the token was revoked elsewhere, and the gateway may never see another. Where it does, a token that one folder lacks may have been revoked there, issued in the other, or not copied yet.

Two rules were weighed, and not built. Refusing every token of that release locks out all users, to stop a few. Revoking whatever another folder lacks can't be undone, and
would hit each token that is issued before `tokens/` is next copied. Neither tells the right tokens from the wrong ones, which only the operator can do.

**Test.** `tests/found/test_token_revoked_before_the_upgrade.py`, which failed before. It would have accepted a changelog row alone, and now asks for the refusal. Its case with no second revocation is expected to fail.

**Cost.** A mistyped name waits for gateways that don't answer before it is refused.
