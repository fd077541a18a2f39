# Bug 1430: a record that has run ahead takes half of its share for up to 100 s

State: fixed

**The fix.** Records [no longer pay their credit back](../newest-yields.md). The rest of this page is about the earlier design.

A model found it, reviewing the tests that had changed. The fix of [bug 942](bug-942-one-gauge-overruns-short-steps.md) caused it: release cdf9a99a never paid the credit back.

**How.** A record of 8% runs beside upkeep that takes the whole budget, so it has only its floor of 0.5%. It runs ahead by 0.2 s, and pays that back with half of the floor. It leaves more steps out meanwhile, and its series names them.

**Tried.** These are from `OrdersPace` alone.

| Part of its share that pays back | Its share after 40 s, % | Back at 0.5% after | Its mean over 100 s, % |
|---|---|---|---|
| None | 0.5 | At once | 0.76 |
| Half, as now | 0.25 | 120 s | 0.52 |
| All | 0.008 | 80 s | 0.52 |

Only the first passes the test, and it takes half as much again as the budget allows. The last records next to nothing for 40 s. So either the time is paid back or the 5% gives way, and the 5% stays.

**Test.** One case of `test_records_that_are_too_expensive_settle_at_what_the_budget_has_left`, in `tests/budget/test_monitors_pace.py`, is expected to fail.
