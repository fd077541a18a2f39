# Bug 2700: a write through a spiky polygon held a rank twice as long as in 0.3.0

State: fixed

A model found it while testing the measured losses of writes. An array that was added within 4,000 spiky vertices held a rank for 18 s, where 0.3.0 took 9. No release had the doubling.

**Cause.** The integral over a polygon is taken in strips, which end wherever an edge enters another column of the array. A spiky outline makes tens of thousands of strips that each cross hundreds of edges, and one `lexsort` ordered all those crossings. Measuring the loss made that run a second time.

**Fix.** Neighbouring strips meet nearly the same edges, so a few are sorted at a time, as the rows of one small table. The stretches were the same to the bit for 3,795 random outlines, with crossings and ties among them. So old logs need no rule.

| CPU time of one write of 200 by 200 values to 256 by 256 cells, three runs side by side | Seconds | Peak MB |
|---|---|---|
| 0.3.0 | 3.5, 4.0, 4.7 | 951 |
| Before | 7.5, 7.7, 9.5 | 1,091 |
| After | 4.3, 4.6, 5.1 | 827 |

That is a model's own case, since the finder kept no script. It is still about a seventh slower than 0.3.0, which did not measure the loss, and the work still grows with strips times crossings.

**What failed.** Tables of a fixed 128 strips made a quadrilateral's 1,000 strips four times as slow, so their height now depends on the number of edges. Integrating along each edge alone would need no sort. It was not built, since it is wrong where polygons overlap, and would change the rounding by which logged fates were decided.

**Test.** `tests/commands/test_polygons.py` compares the integral with Shapely's areas, across several tables. It also passes without the fix, since no test times anything.

**Cost.** A quadrilateral's stretches take 58 µs in place of 30 for 30 strips, and 256 in place of 125 for 1,000.
