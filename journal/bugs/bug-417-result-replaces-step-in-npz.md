# Bug 417: a view's result named `step` replaced the reply's in an `.npz`

State: fixed

A model, testing the operator's tools, read it in the code. So did `time`, `attempt` and `complete`, and `file` or `allow_pickle` gave a traceback.

**Cause.** The reply's figures, the results and the arguments of `np.savez` shared one set of names.

**Fix.** A result whose name is taken is saved as `result.NAME`. Two results that would still share a name are refused. A script that read such a result under its bare name must add the prefix.

**Test.** The last two in `tests/export/test_files.py`.
