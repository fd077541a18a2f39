# Bug 1127: revoking the owner's token made `tend` fail a clean end

State: fixed

Found by a model, testing the fixes of bugs 780 to 808 as an operator. Those made its verdict depend on the status.

**Cause.** `tend`, `ready` and `replace` have only the token in connection.json.

**Fix.** `token revoke` puts a new one there. Whoever can read that folder has all its secrets anyway.

**Test.** `test_revoking_the_owners_token_does_not_blind_it`, in `tests/launch/test_tending.py`.

**Cost.** None. A gateway with its own copy of the folder needs `tokens/` copied, as for any new token.
