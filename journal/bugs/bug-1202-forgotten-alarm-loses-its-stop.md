# Bug 1202: a forgotten alarm was no longer listed as stopped

State: fixed

A model found it, after the [stopping of dear orders](../firm-orders.md), which caused it. Release cdf9a99a stops no alarm.

**How.** `orders(forgotten=True)` gave no `stopped_step`, so the alarm seemed to have been tested until its `forget`.

**Cause.** That list is made from the log, which doesn't hold stops.

**Fix.** It takes each stop from the ranks' list, which the gateways store. That has the last 64 forgotten orders. For older ones, only the series' gap shows the untested steps.

**Test.** `test_a_stopped_alarm_is_still_called_stopped_once_it_is_forgotten_and_its_file_marks_the_gap`, in `tests/past/test_firm_monitors.py`.

**Cost.** None.
