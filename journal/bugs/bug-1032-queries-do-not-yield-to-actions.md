# Bug 1032: scheduled actions and a flood of queries passed the budget together

State: fixed

A model found it, reading the controller while mending what schedules are charged.

**Cause.** Queries yielded to commands only up to the commands' floor, since gateways hold back the rest. But nobody can hold back an action that has been accepted.

**Fix.** Queries yield to all that actions take, down to a twelfth of the target.

**Cost.** While dear schedules run, most queries can be refused.

**Test.** `test_a_flood_of_queries_yields_to_scheduled_actions_which_cannot_wait`, in `tests/budget/test_controller.py`. It was not run on real processes.
