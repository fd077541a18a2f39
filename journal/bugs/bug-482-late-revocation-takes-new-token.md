# Bug 482: a gateway that was paused during a revocation revoked the user's next token

State: fixed

Found by a model, testing the clients: `token revoke ada`, then `token add ada`, while the gateway was stopped. On waking it revoked the new token for good.

**Cause.** The fix of [bug 450](bug-450-old-revocation-not-spread.md) sent the user's name, and the gateway revoked whatever had that name when it read the message.

**Fix.** A gateway only looks the name up. The command then sends it the digests that it found, so a message that comes late can revoke only tokens that existed while the command ran.
Sending the time of the revocation was not chosen, since it would depend on two machines' clocks.

**Test.** The last in `tests/system/test_revoking.py`, which failed before. The finder's script passes.

**Cost.** A second exchange with each gateway that has tokens of that user which the operator's folder lacks.
