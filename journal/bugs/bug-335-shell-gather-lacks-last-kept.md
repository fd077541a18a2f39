# Bug 335: the shell couldn't gather a dead run's last kept step

State: fixed

Found by a model, testing the clients. The refusal said to ask for `last_kept`, which only Python and HTTP could.

**Fix.** `livesteer gather` has the option that `query` has.

**Test.** `tests/bulk/test_gathered_step.py`, which its finder saw fail.
