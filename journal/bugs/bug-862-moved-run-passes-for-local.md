# Bug 862: `token revoke` succeeded without telling a moved run's gateway

State: fixed

**Found by.** A model, testing release cdf9a99a.

**How it showed.** A run began with `livesteer run`, and was moved with `init --resume`. Its gateway, which had a copy of the folder, was down. `token revoke` exited with 0, and the token went on steering.

**Cause.** A local run's gateways read the folder itself, and so needn't be told. The run was taken for local because its `local.json` was still there.

**Fix.** A folder with `hosts/` is never local, which is the rule that `run` has.

**Test.** `test_a_local_run_that_has_moved_to_a_cluster_must_tell_its_gateway`, in `tests/system/test_revoking_for_good.py`.

**Cost.** None.
