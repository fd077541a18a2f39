# Bug 306: `token revoke` reported success for a gateway that had moved to its own folder

State: fixed

Found by a model, testing the fix of bug 240. The token worked again when the gateway returned.

**Cause.** A gateway that had once run from the operator's folder was assumed to read it still.

**Fix.** Nothing can say where a gateway that is down will next start, so the command names it and exits with 1. Only a run of `livesteer run` or `demo` is excused, whose gateways always read its folder.

**Test.** The second of `tests/cli/test_run_folder.py` failed before, and passes now.

**Cost.** Revoking between two jobs exits with 1 even on a shared file system, though the token is revoked there, as the message says.
