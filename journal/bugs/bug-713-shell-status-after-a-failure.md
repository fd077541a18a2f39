# Bug 713: the shell exited with 1 for a failed command that had changed the run

State: fixed

Found by a model, testing release cdf9a99a. A script would take that for a refusal, and send it again.

**Cause.** Only `partial` and `missed` could count as applied in part.

**Fix.** So does `failed`, if a write stays, a reaction has raised, or a group's earlier commands stand.

**Test.** `tests/cli/test_exit_after_a_failure.py`.

**Cost.** None.
