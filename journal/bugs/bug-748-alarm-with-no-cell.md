# Bug 748: an alarm with no cell to test was armed, and missed nothing

State: fixed

A model found it, testing release cdf9a99a.

**How.** Alarms on a box with no cell's centre fired over 100 steps late. One outside the domain was accepted.

**Cause.** An empty value counted as within the limit.

**Fix.** A region outside the domain is refused, and a step with no value is missed. An alarm on a sum, on an area or with a `where` also asks for the count of its region's cells at each step (`model/witnesses.py`). If there are none, it has missed that step.
The first fix guessed from the region's bounds. That passed slanted slivers and specks of unstructured meshes, and called a small dry region untested.

**Test.** `test_an_alarm_with_no_cell_is_refused_or_misses_its_steps` and `test_a_sum_over_a_slanted_sliver_with_no_cell_misses_its_steps`, in `tests/past/test_owed.py`.

**Cost.** An alarm on a masked cell counts those steps as missed. The count is one more question, which reads no field.
