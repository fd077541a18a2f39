# Bug 1524: the tokens of a folder from before 8e48277 are refused until they are adopted

State: shown to be impossible

The fix of [bug 861](bug-861-revoked-token-comes-back-from-a-copy.md) caused it. A model found that its expected failure had no known issue.

**How.** After `init --resume` in such a folder, a sound token is refused, and the message names `livesteer token adopt`.

**Why it stays.** A copy is known by the inode that `cluster.json` records, and those releases recorded none. So the original and a copy from before a revocation have the same bytes. To trust one is to trust both, which was bug 861.

**The cure.** `livesteer adopt`, which [a moved folder needs anyway](../one-home.md), keeps the tokens too.

**Test.** `test_one_adopt_keeps_the_tokens_of_8e7a9b2_in_their_own_folder`, in `tests/front/test_earlier_tokens.py`.
