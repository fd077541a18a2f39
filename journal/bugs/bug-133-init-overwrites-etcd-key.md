# Bug 133: `init` overwrote the user's `etcd-key.pem`

State: fixed

Found by a model, testing the operator's tools.

**Cause.** Credentials were copied to three fixed names, which the check for the user's files left out.

**Fix.** The copies are named after the run. Adding the names to the check would not have done: it is skipped in a folder that already holds a run.
Older folders work as they are, since `cluster.json` gives the names.

**Test.** `test_credentials_never_replace_a_file_of_the_users`, in `tests/launch/test_plan.py`.

**Cost.** Each run in a folder leaves its own copies.
