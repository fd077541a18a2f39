# Bug 295: one gateway's full disk refused its clients' large arrays for good

State: fixed

Found by a model, testing deployments. With three gateways, the clients of one with under 256 MB free got a final `BadRequest`, and status showed nothing.

**Cause.** The refusal was written for a lone gateway.

**Fix.** With others beside it, a gateway says `Unavailable`, so the upload and the command move on. Its status names the trouble until there is room.

**Test.** `test_a_scatter_outlasts_one_gateways_full_disk`, in `tests/gateway/test_log_trouble.py`, was expected to fail, and passes. It doesn't look at status.

**Cost.** If most disks are full, the client now learns that only at its timeout.
