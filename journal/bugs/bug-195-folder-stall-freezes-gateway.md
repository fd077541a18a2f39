# Bug 195: a stall of the shared folder froze the whole gateway

State: fixed

Found by a model, testing the operator's tools. With the log on a local disk and the run's folder hung, even queries of logged-in clients stopped.

**Cause.** The event loop listed `tokens/` at every sweep, and looked for a token's file at every command.

**Fix.** Those calls run on a thread, and the loop waits a quarter of a second for one. Until it returns, the gateway goes by the tokens that it knows, and an
unknown one gets `Unavailable`. A revocation still holds meanwhile, since `token revoke` tells the gateway, which bans the token in memory first.
Only polling in the background would have been simpler, but a new token must work at once, and a revoked one fail at once.

**Test.** `test_a_gateway_with_its_log_on_a_local_disk_outlasts_a_stall_of_the_shared_folder`, in `tests/cli/test_run_folder.py`. It needs root and bindfs.

**Cost.** A hop between threads for each command and HTTP request, not measured by itself.
