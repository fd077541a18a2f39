# Bug 948: one slow call of a view holds back its user's quick calls

State: open

[A review](../review-contracts-and-budget.md) by a model found it: after one call of 2 s, quick calls of that view waited for about four minutes.

**Cause.** `Weights` keeps one price for a view's calls of one size, so the slow call makes all of them dear. A dear request waits until its user's debt is paid, and meanwhile that user has no call that could lower the price.

**Fix.** None was tried since that review. A gateway can't tell which call will be quick, and to let each one try would let slow ones pass the budget.

**Test.** In `tests/simulator/test_held_back.py`, a call that took 0.1 ms is repeated 10 s after one of 2 s. It is priced at 875 ms, and told to try again in 68 s.
