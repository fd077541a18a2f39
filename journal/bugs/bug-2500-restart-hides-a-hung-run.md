# Bug 2500: a gateway's restart hides a hung run from the health check

State: open

A model found it, testing release 0.3.0. The health check failed for a run that had hung for a minute. After the gateway was restarted, it passed for 60 s more. That happened in two runs of two, and not without the restart.

**Cause.** `gateway/status.py` counts the minute from the time at which this gateway last saw a step, which begins anew at its start.

**Fix.** None has been tried.

**Test.** None yet.
