# Bug 1205: a kept firing was listed as if this run had had its value

State: fixed

A model found it, testing [the rule for firings](../firings-and-skips.md), which added `keep`.

**How.** After a skip, the pond passed its limit at step 17. The alarm was listed with step 80, and no problem.

**Cause.** The listing reads the logged firing.

**Fix.** The log notes which firings were kept, and their alarms' `problem` says so.

**Test.** `test_a_kept_firing_says_that_its_value_is_from_before_the_skip`, in `tests/past/test_skipped_firings.py`.

**Cost.** One more set in format 5's control record.
