# Bug 1269: a series that a BMI model refuses holds back its other inputs

State: fixed

A model found it, testing the fix of bug 1265. Release cdf9a99a doesn't have it.

**How.** While the model refused one series' values, another input's good series was never sent, and nothing named that input. A good `set` was `failed`. The status also kept the refusal after a good series had replaced the bad one, and exited with 3.

**Cause.** All series, and a `set` that comes next, share one call of the reaction that sends the inputs. That call stops at the first refusal.

**Tried, and undone.** Sending each input by itself made the failed `set`s in a release's log resume to another state.

**Fix.** Series share a call only so as to [keep within `per_step`](bug-711-reaction-beyond-per-step.md). A reaction whose `per_step` is over 256, the most series that a run can have, now has a call for each, as in the release.
The runner's is one, so each call sends one series' value. A refusal is noted under that series' index, and is listed for as long as the series is held.
The runner no longer raises for a series' later steps, nor ends a series whose last value is refused. `Plans.end_if_over` is gone.

| Not chosen | Why |
|---|---|
| Keep the shared call, and go on past a refused series | It must guess which changes are the series' and which the `set`'s, and a solver's own reaction would still fail a good `set` |

**Test.** `test_a_good_set_applies_while_the_model_refuses_a_series` and `test_a_refused_series_holds_back_no_other_and_its_problem_ends_with_it`, in `tests/bmi/test_command.py`, and the last test of `tests/races/test_plans_and_pauses.py`, failed before. The finder's four scripts pass.

**Cost.** Such a reaction takes a reduction for each series that moves, as in the release. A refused last value is offered again at each step until the series is cancelled.
