# Bug 1075: a lone alarm on a nested mesh was stopped for a wait that cost nothing

State: fixed

A model found it, testing the fix of [bug 757](bug-757-orders-are-thinned.md), which had caused it. The false charge is older, and had thinned the alarm.

**How.** The solver worked between `agree` and `publish`, unevenly. Steps took 111.8 ms with the alarm and 111.1 without, and it was charged 7.1%.

**Cause.** The ranks meet for such an alarm. That only moved their wait out of the next `agree`, but all of it was charged.

**Fix.** With `agree`, an order's meeting is charged no more than twice what some rank still waits there. The alarm now takes 0.4%.

**Test.** `test_a_wait_that_only_moves_from_the_solvers_reduction_to_a_meeting_stops_nothing`, in `tests/past/test_firm_monitors.py`.

**Cost.** By reading: a solver that works unevenly on both sides of `publish`, and has a barrier of its own just before `agree`, is charged too little.
