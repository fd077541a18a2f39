# Bug 2221: `on_access` undid a `set` that had a reaction

State: fixed

A model found it beside [bug 2220](bug-2220-on-access-undoes-other-changes.md), and the same fix had caused it. The hook mirrors the solver's variable into a parameter, and the solver reads the parameter after the step. With any reaction to `"applied"`, a `set` to 5 was `applied`, and the value stayed 0. Release 0.3.0 kept it.

**Cause.** Any reaction was taken to have handed the value to the solver, so the hook could assign the parameter again.

**Fix.** After a reaction, the hook may assign any value but the one that the command replaced. So it can still show a value that the solver has amended. If the solver amends it to just the old value, that one step shows the command's, as in 0.3.0.

**Test.** `test_on_access_cannot_undo_a_set_that_its_reaction_has_left_for_the_solver`, in `tests/rank/boundary/test_forgetting.py`, failed before.

**Cost.** One comparison for each parameter that both a command and the hook assign in a step. It was not timed.
