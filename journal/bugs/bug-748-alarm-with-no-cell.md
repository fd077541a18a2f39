# Bug 748: an alarm with no cell to test was armed, and missed nothing

State: partly fixed

A model found it, testing release cdf9a99a.

**How.** Alarms on a box with no cell's centre fired over 100 steps late. One outside the domain was accepted.

**Cause.** An empty value counted as within the limit.

**Fix.** A region outside the domain is refused. A step with no value is missed, as is a sum over no cell in a region narrower than a coarse cell. A `where` that no cell meets is still a test, unless the region is that narrow.
Narrowness goes by a region's bounds, on meshes of boxes. So a sum or a `where` over a thin slanted polygon, or a speck of an unstructured mesh, is not caught.

**Test.** `test_an_alarm_with_no_cell_is_refused_or_misses_its_steps`, in `tests/past/test_owed.py`. The expected failure follows it.

**Cost.** An alarm on a masked cell counts those steps as missed.
