# Bug 1074: a dear track took a cheap one of its shape with it

State: fixed

A model found it, testing the fix of [bug 757](bug-757-orders-are-thinned.md), which had caused it.

**How.** An old track of 0.1% was stopped when a colleague tracked a field that was slow to fetch.

**Cause.** Tracks that are sampled together divided their time by the gateway's guess.

**Fix.** While orders are in debt, each field's fetch is timed by itself.

**Test.** `test_of_two_tracks_that_are_sampled_together_only_the_one_with_an_expensive_field_is_stopped`, in `tests/past/test_firm_monitors.py`.

**Cost.** None while they fit.
