# Bug 1260: a solver that uses its input up got 0 after a series' last point

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** A BMI model set its rain to 0 in each update. Before and within a `follow` it got the series' value at every step. After the last point it got nothing, though the manual promises the end value.

**Cause.** `Plans.move` ended a series at its last time.

**Fix.** A series ends once its last value has stood for a step. So it goes on for as long as the solver assigns the parameter at every step, and `cancel` then applies. Series of earlier formats end as they did.

| Not chosen | Why |
|---|---|
| Never end a series | The ranks would meet at every step for the rest of the run, and a later handler's assignment would be undone in silence |
| Remember any assignment during the series | Uneven ranks don't compare those at every step, so a replay could differ |

A solver that first assigns the parameter some steps after the end keeps its own value, as it does after a `set`.

**The fix caused a bug.** A model, testing it, had a BMI model refuse a series' last value. That series never ended, so every later `set` failed. The driver was made to end it, until [a refused series no longer failed a `set`](bug-1269-refused-series-holds-back-other-inputs.md).
And one flag stood for all series, so while one was used up no other ended, and a handler's assignment was undone. The ranks now vote a word for each.

**Test.** `test_a_solver_that_uses_its_input_up_gets_the_end_value_until_a_cancel`, in `tests/races/test_plans_and_pauses.py`, failed before. The finder's script passes.

**Cost.** One more reduction for each series.
