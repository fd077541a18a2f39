# Bug 948: one slow call of a view held back its user's quick calls

State: fixed

[A review](../review-contracts-and-budget.md) by a model found it: after one call of 2 s, quick calls of that view waited for about four minutes.

**Cause.** `Weights` keeps one price for a view's calls of one size, so the slow call made all of them dear. A dear request waits until its user's debt is paid, and meanwhile that user had no call that could lower the price.

**Fix.** When a simulation's own view that was cheap proves dear, one more call goes whatever its user owes, and a lower cost replaces the price.
A gateway can't tell which call will be quick, so that is given only to a user who was not already held back. Slow and quick calls in turn therefore stop at the second slow one.

Remembering each question's own cost was weighed and not built. It would help neither new arguments nor a subscription that met one stall.

**A wrong guess.** The first version did nothing, since the slow call loses its frame and runs again, and that second try used up the one more call.

**Cost.** A user can get two slow calls ahead of the budget, not one, and then waits for both. If the next call is slow too, quick ones wait as before.

**Tests.** In `tests/simulator/test_held_back.py`.
