# Bug 396: `livesteer run` failed on a Python that lacks `F_SETPIPE_SZ`

State: fixed

Found by a model, testing solvers on conda-forge's Python 3.12.3, which is built against old headers.

**Fix.** The launcher and the relay use the kernel's number for it.

**Test.** `tests/launch/test_surroundings.py`, which its finder saw fail.
