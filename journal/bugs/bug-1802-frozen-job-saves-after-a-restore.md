# Bug 1802: a frozen job wrote checkpoints after its run was restored elsewhere

State: fixed

A model found it in release 0.3.0. The job woke, and saved checkpoints that lacked a confirmed command.

**Cause.** A take-over noted the next attempt in the old folder, and a restore did not.

**Fix.** [One function](../a-take-over-is-a-restore.md) does it for both.

**Test.** The first of `tests/launch/test_taking_over.py` failed before.

**Cost.** None.
