# Bug 1072: following a series stopped alarms and tracks

State: partly fixed

A model found it, testing the fix of [bug 757](bug-757-orders-are-thinned.md), which had caused it.

**How.** At 10 ms steps, a small alarm and a track took 1.8%. One `follow` added 3% of upkeep, and both were stopped after 17 s.

**Cause.** All upkeep came off their room, as if no client could cause any.

**Fix.** They keep half of the budget, unless the upkeep of periods with no commands leaves less.

**Test.** `test_only_the_solvers_own_upkeep_takes_their_half_of_the_budget_from_firm_orders`, in `tests/past/test_firm_monitors.py`.

**Cost.** Beside such a series, the total can pass 5%. An acked series can't be refused either. Both must act at every step, so either one is broken off, which was this bug, or one becomes cheaper.

**Tried.** With all upkeep taken off their room again, the total fits, and the test above fails: the alarm is stopped. Refusing whichever comes second can't help either, since what a series adds is known only once it has been acked and has run.
So an acked command, somebody else's alarm or the 5% must give way, and only the last loses nothing for good. `test_an_alarm_and_the_upkeep_that_a_client_causes_fit_the_budget_together` is expected to fail.
