# Bug 842: a plain box was still cut short at a globe's seam

State: fixed

Found by a model, testing the fix of [bug 821](bug-821-region-beyond-the-seam-dropped.md). A `sum` from 8 W to 2 E had 18 of its 90 cells, in a whole reply. A `flux` that passed the seam by half a cell lost that part.

**Cause.** Stock views check plain arguments in a quick way of their own, and the test had called only the slow one. Lines had the half cell of slack that suits boxes.

**Fix.** The quick way hands a box that overhangs the domain to the same check. A line's slack is a thousandth of a cell.

**Tests.** The last two of `tests/views/test_reprojection.py`, which failed before.

**Cost.** The check of a sum's arguments took 0.9 to 1.1 µs, and takes 1.1, or 2.5 if its box overhangs (best of 15 runs of 10,000). A window's takes 1.5 µs, as before.
A record or alarm that was logged with such a box keeps its past, but lacks later steps, with this refusal as the reason.
