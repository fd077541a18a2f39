# Bug 861: a revoked token worked again when the run went on from an older copy of its folder

State: fixed

**Found by.** A model, testing release cdf9a99a.

**How it showed.** The folder was copied to a new host, a token was revoked, and `spare --replace` ran there. The token steered again. So it did after a move, a restore or a new run in such a copy.

**Cause.** Only folders held revocations, and a lone gateway has no other to ask.

**Fix.** The log holds them too, and a copy that starts a run refuses its tokens until `token adopt`. See [the decision](../revocations.md), which has the limits. [Bug 880](bug-880-folder-put-back-in-place-revives-a-token.md) was its last case.

**Test.** `tests/system/test_revoking_for_good.py`.

**Cost.** On a cluster, `token revoke` exits with 1 while the log can't be written, though the gateways that it reached refuse the token at once. It also exits with 1 in a copy.
A folder that is moved to another file system needs `token adopt`. Each check of a command's token has one more look-up in a set.
