# Bug 1079: of two firings that one resume skips, the second acts again

State: fixed

A model found it, testing the fix of [bug 761](bug-761-resume-repeats-a-firing-with-no-cause.md), which caused it. Resumes in release cdf9a99a don't have it.

**How.** One `skip` named the firings of two independent alarms, and nothing else. The second fired anew and shut the inflow: the pond was 3.4 m, not 11.

**Cause.** `_first_changed` counts the first action as a possible cause of the second firing, so that is tested anew.

**Fix.** [One rule for firings](../firings-and-skips.md) is decided once, from the skips as they were given. A named firing is tested anew only if something other than a firing is skipped before it.

**Test.** `test_firings_that_are_named_with_nothing_else_stay_out`, in `tests/past/test_skipped_firings.py`.

**Cost.** None.
