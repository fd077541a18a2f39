# Bug 2000: a record of named gauges broke every console of the run

State: fixed

A model found it, using release 0.3.0 in Chromium. The record could not be plotted. While it existed, new tabs had no plots, no gauges on the map and no view in their address.

**Cause.** `pointsOf` took a list or an array, and threw at a mapping. All panels were updated in one function, so the error also kept the others from theirs.

**Fix.** `pointsOf` takes every form that a probe takes. Each panel, listed item, plot and set of marks is now drawn through `apart`, which names what failed and goes on.

**A trap.** JavaScript puts names that are whole numbers first, and tide gauges are often named so. Reading the places with `Object.values` would have put one gauge's values at another's place. So `parse` now keeps the order of the text, by putting each name's position in front of it until its object is built.
The same step finds a name that is given twice. A form used to drop the first in silence, before the gateway could refuse it.

**Test.** `tests/console/test_named_gauges.py`.

**Cost.** The page parses the status of 1,000 nodes in 14 ms, where a close copy of the old parser took 6. A small message takes 18 µs, up from 10. Each is the best of 7 on a busy machine.
