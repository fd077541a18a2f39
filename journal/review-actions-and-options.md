# Review of the tests that changed with confirmed actions and fewer options

The verdicts are model-labelled, by a model that had not written the changes to [actions](confirmed-actions-run.md) or [options](fewer-options.md). None raises a limit or a budget, or changes a seed.

| Test | Change | Verdict |
|---|---|---|
| `races/test_beyond_the_budget.py`, a series that runs whole | It demands 20 of 20 again, with the assertions of cdf9a99a, but first had the handler timed | Its workload had changed. It now also runs as at cdf9a99a, with a handler that has never run. That one declares 10 ms, which was the old guess |
| The same, a handler that has never run | An expected failure at cdf9a99a, and a plain test with the same bound now | Stricter. `test_confirmed_actions.py` checks that it doesn't pass by refusing everything |
| `races/test_action_debts.py`, rejections at the step | Gone. Their successors demand that every confirmed action runs | Rightly changed by the contract |
| The same, two bounds on a handler that blocks | No successor | Rightly changed by the contract: confirmed actions may overrun |
| The same, a parameter's reaction | It now times the `set` first | **Weaker, and not put back.** An untimed reaction was held to the budget, and now overruns. The contract allows that, and holding it would refuse timetables of built-in writes |
| The same, freezes, a modest user and a resume | More freezes, and handlers that are timed first. A patch makes the old rejections | Stricter or as strict. Real logs of f1502234 with rejections were replayed too |
| Toys, and `faults/abacus` | Their handlers declare 10 ms | As strict: it is the price that they had |
| `races/test_delivery.py` and `test_plans_and_pauses.py` | Tests of turns became exact lists of calls, alike in a replay. One test of waiting for a turn is gone | Rightly changed by the contract |
| `races/test_series_in_pauses.py`, `simulator/test_meetings.py` | Expected failures are plain tests | Stricter, or exact under the new contract |
| `races/test_series_apart.py`, `solvers/basin.py`, `simulator/reference.py` | Own clocks with no `agree`. The least time's assertions stay for `agree` and format 5 | Rightly changed by the contract. None had a reaction, which hid a find. One has now |
| `races/test_limits_of_resumes.py`, and readers of `_commands.index` | The index after a skip must be refused | Rightly changed by the contract |
| `log/test_released.py`, `upgrades/test_format_2.py`, `races/test_old_closings.py` | They demand the refusals, or name the commands in `revise` and compare the same states | Rightly changed by the contract |
