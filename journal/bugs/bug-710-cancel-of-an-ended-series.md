# Bug 710: cancelling a series that had run out was `applied`

State: fixed

Found by a model, testing release cdf9a99a. The user was told that a forcing had been stopped, though all of it had run.

**Cause.** An ended series stays listed, and any that was listed could be cancelled.

**Fix.** Only a running one can, unless the log says that the cancel has applied.

**Test.** `tests/races/test_plans_and_pauses.py`.

**Cost.** None.
