# Bug 259: an acked `cancel` waited behind commands in debt

State: fixed

Found by a model, trying to break the budget's fixes. It waited 30 s, and the action ran.

**Cause.** In a debt the ranks hold back entries that were acked untimed, and entries apply in order.

**Fix.** They hold nothing back that has a cancellation behind it.

**Test.** `tests/races/test_expensive_commands.py`.

**Cost.** Those entries then run, one to a step, beyond the budget.
