# Bug 752: a duration was saved as a date

State: fixed

A model found it, testing release cdf9a99a.

**How.** xarray read a flood of 7.5 hours as 07:30 on 1 January 2024.

**Cause.** It took the whole unit, "hours since 2024-01-01".

**Fix.** A reply drops the "since", also for tracks that were stored earlier.

**Test.** `tests/tracks/test_final_maps.py`.

**Cost.** None.
