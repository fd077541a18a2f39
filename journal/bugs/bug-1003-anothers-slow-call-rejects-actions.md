# Bug 1003: one user's slow call got another's scheduled actions rejected

State: fixed

A model found it, testing the fix of [bug 153](bug-153-schedules-ignore-budget.md), which caused it. One user's handler compiled for 4 s, and was then quick. Another lost 31 of 70 actions that took 2% of the time.

**Cause.** Debts were paid one after another, in the order of their last calls' excess. So the slow call, which counted against nobody, took all income for 90 s.

**Fix.** Such calls are paid for last. A kind keeps to its price only if its calls do so together, and users share the income equally. It costs nothing.
A first version still paid kinds that kept to their price first. A user at 1.7% then lost 8 of 27 actions to one at 4.7%.

**Test.** Those debts have gone, since [a confirmed action always runs](../confirmed-actions-run.md). The test is `test_anothers_overruns_leave_a_modest_user_every_action` in `tests/races/test_confirmed_actions.py`.
