# Bug 1073: forgetting a dear track stopped a cheap alarm

State: fixed

A model found it, testing the fix of [bug 757](bug-757-orders-are-thinned.md), which had caused it.

**How.** The track was forgotten just before it would have been stopped, and an alarm of 0.1% went in its place.

**Cause.** The verdict was a part of the orders' cost, and outlived the order that had earned it.

**Fix.** Whenever one leaves, the rest are measured anew.

**Test.** `test_forgetting_an_expensive_track_just_before_its_stop_does_not_stop_an_alarm_in_its_place`, in `tests/past/test_firm_monitors.py`.

**Cost.** None.
