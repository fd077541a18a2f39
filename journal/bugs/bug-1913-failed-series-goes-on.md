# Bug 1913: a `follow` that had failed went on setting its parameter

State: fixed

A model saw it once with a BMI model, and another repeated it.

**Cause.** The series was added before its first reaction ran, and stayed when that raised.

**Fix.** From format 7, a series whose own command has failed is removed. The BMI driver treats a refused first value as it does later ones: the series is `applied`, and the status lists the refusal.

**Test.** `test_a_series_whose_command_has_failed_does_not_run` failed before. One race's test had relied on the bug, and its series now fails later.

**Cost.** A series that the failed one had replaced stays ended.
