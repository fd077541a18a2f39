# Bug 398: a command that was waiting for its turn was logged after its token's revocation

State: fixed

Found by a model, testing the operator's tools. The window was up to 0.25 s.

**Cause.** A token was checked only as a command arrived.

**Fix.** It is checked again when a waiting command's turn comes.

**Cost.** One more look at the token's file for each command that has waited.

**Test.** `tests/front/test_token_folders.py`, which its finder saw fail.
