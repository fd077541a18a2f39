# Bug 1001: one series added 64% to uneven ranks that never call `agree`

State: partly fixed

**The fix.** With no `agree` and no reaction, [each rank reads a series by its own clock](../fewer-options.md), in a replay too. The tests are in `tests/races/test_series_apart.py`. No wrong value is left, but ranks still meet after each reaction, which can pass the budget.

The rest of this page is about the earlier design, and tests that it names may have gone.

A model found it, testing release cdf9a99a and later fixes, in three runs of three.

**Cause.** Ranks' clocks may round apart, so they met at every step to read the series at the least of their times. That was charged as upkeep, and held to nothing.

| Option | Why not |
|---|---|
| End or refuse a series that doesn't fit | A run without its tide is wrong, and such a solver could then never have one |
| Each rank always reads by its own clock | Clocks that round apart would give unlike parameters and effects, so ranks could hang |
| Use the least time of some steps before | The value would depend on the ballot's length, and a replay would differ |

**Fix.** Once those meetings have lost a fifth of the budget, and the clocks have had the same bits at every one of at least 32, each rank goes by its own while all series are rising or falling. The values and effects are then just those that meeting would give.
Ranks still meet where a series turns, levels off or ends, and at every 256th step. They agree on those places as on a schedule's moment, without waiting. Once clocks have differed, they meet at every step again.
Solvers that call `agree`, and replays, always meet.

**Cost.** If clocks first part while the ranks aren't meeting, the parameter follows each rank's own time until the next meeting. The effects stay alike. No rule avoids that: to know that another's clock has parted at this step, a rank must wait for it.
And a step whose time stands still or is lacking then has the series' effects, with an unchanged value, where a replay has none.

**Left.** Ranks meet after each reaction, to learn whether it has raised. So a series whose parameter has one still makes them meet while it changes. So do [a series that is level](bug-1005-one-ranks-assignment-hangs-a-series.md), clocks that differ, a series that turns at every step, and [a communicator that can't overlap](bug-244-timed-schedule-makes-ranks-meet.md).

**Tests.** `tests/races/test_series_apart.py`, and `test_a_series_fits_the_budget` in `tests/simulator/test_meetings.py`. Each has an expected failure: for clocks that part, and for a reaction or a level series.
