# Bug 1033: some plain loads cost more than the budget, and are partly refused

State: open

The project's own measurements showed these, at release cdf9a99a or before. A model went through them after mending [bug 941](bug-941-more-load-gets-fewer-answers.md), which had made each worse.
Once the budget is used in full, serving more within 5% needs cheaper work. Nothing else is left to try in admission.

| Case | Then | What has changed | What only speed work can help |
|---|---|---|---|
| [The full size](../full-size.md), on busy hosts | 26% served | It had bug 941, and the loss that 738bf750 was suspected of was real. It has not been run again | The standard load has no room to spare at four ranks a core, so any slower host refuses some |
| 1,000 gauges and five large tracks, at four ranks a core | 22% served | Alarms and tracks no longer leave steps out, so queries can get less | Orders take half of the budget or more, and the standard load needs two thirds |
| No reduction, on a noisy host | 26 to 72% served | One run of three ranks at 2.5 ms steps served 97.9%, and the rest was stale, not refused. Its host was too busy to tell the added time | The ballots' and the frames' own cost |
| A fetch that blocks | 15% refused | Not run again | The fetch is the solver's own |
| A million triangles declared for every query | 0.8 replies a second | Nothing | Each look costs a second of the budget |

**Tried.** In the simulator, up to 16 steps were let share a boundary, and not four. A slow host then gave 191 answers a second for 188. Beside a dear record, 56% were served for 55%, and the longest wait went from 1.1 to 2.2 s. So no fixed cost is left to save.

**Test.** `test_a_load_that_fits_alone_is_served_beside_an_expensive_record`, in `tests/simulator/test_held_back.py`, is expected to fail. So is `test_the_standard_load_is_served_on_a_host_where_it_costs_more`.
