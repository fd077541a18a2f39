# Bug 198: after the upgrade, a gateway with its own folder refused all new tokens

State: fixed

Found by a model, testing the upgrade from 61162b4.

**Cause.** An old folder has no certificate authority, so the gateway made its own, and `token add` made another in the original. Copying `tokens/` replaced the file,
but the gateway had read it only once.

**Fix.** The gateway reads it with the tokens, and shows the new certificate from the next connection on.

**Test.** `test_a_new_token_works_once_it_is_copied_to_a_gateway_with_its_own_folder`, in `tests/upgrades/test_format_1.py`.

**Cost.** One more small read at each sweep. Until that gateway restarts, clients on its machine use TLS in place of its Unix socket.
