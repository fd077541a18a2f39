# Bug 757: at the default budget, tracks miss peaks and alarms miss steps

State: fixed

The project's own records listed it at release cdf9a99a.

**How.** Tracks have missed up to three quarters of their steps. Each reply now says so.

**Cause.** Orders that prove dearer than was guessed are thinned. Alarms share one duty with all records, so dear records blind them.

**Fix.** [They are never thinned](../firm-orders.md). Records, frames and requests yield, and what still doesn't fit is stopped at a named step.

**Test.** `tests/past/test_firm_monitors.py`, and the harder days of `tests/past/test_days.py`.

**Cost.** An alarm or track that can't fit must be ordered anew, and those that only just fit leave requests a twentieth of the budget.
