# Bug 1232: one user's series got another's cheap actions rejected

State: fixed

A model found it. The fixes of [bug 153](bug-153-schedules-ignore-budget.md) and [bug 711](bug-711-reaction-beyond-per-step.md) caused it together. Beside a series with a reaction of 20 ms, 25 of 60 tiny scheduled writes were rejected.

**Cause.** A step's first action ran the reactions that the series were owed, and was timed with them. Another model found the same in receipts, by which gateways price commands.

**Fix.** They run before the action or the receipt is timed, and count as upkeep, as at other steps. Mending the receipt alone was not enough, since gateways divide all of a batch's time between its commands. A `set` whose reactions are all owed anyway is not timed at all. It costs nothing.

**Test.** `test_no_action_pays_for_the_reaction_to_a_series` and the next, in `tests/races/test_confirmed_actions.py`.
