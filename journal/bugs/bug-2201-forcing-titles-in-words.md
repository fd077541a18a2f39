# Bug 2201: a forcing file's title was misread if its unit had several words

State: fixed

A model tried 46 titles on the fix of [bug 1611](bug-1611-units-in-a-legend.md). Files under `Inflow in cubic feet per second`, `Time in decimal hours` and `Flow (1000 m3/s)` were followed in the simulation's units. And `Design flood in year 2100` and `Prepared in MS Excel`, which 0.3.0 had passed over, refused the file.

**Cause.** The one word after "in" was taken for the unit, whatever stood round it.

**Fix.** The usual flows are known in words, and a unit may have "decimal" or a factor of 1000 or more before it. A singular unit with a figure after it is no unit, and nor are one or two capitals before a name.

The first version took any power of ten as a factor, which would have refused a level under `Gauge mast (10 m)`.

**Test.** Ten more cases of `test_a_unit_in_a_title_counts_for_a_column_that_states_none_and_could_have_it` in `tests/client/test_series_file.py` cover this, and eight of them failed before.

**Cost.** None. A title such as `Return period (years): 100` still refuses a file whose headings state no units, since `Interval (min): 15` has the same form and does tell the unit. Titles in other languages are still passed over.
