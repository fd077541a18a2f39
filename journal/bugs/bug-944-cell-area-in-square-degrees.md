# Bug 944: a solver's own view gets `cell_area` in square degrees

State: fixed

[The project's records](../inputs-that-arrive.md) admitted it. On a mesh in longitude and latitude, stock sums use m². A view that summed by `cell_area`, as the manual's example did, got another unit, and gave cells near a pole too much weight.

**Cause.** `Stack.cell_area` is the product of the spacings. The gateway put the ellipsoid only in the questions of stock views, and agents don't load PROJ.

**Fix.** The questions of own views carry it too. `true_area` is the area that stock sums use, and on a globe `cell_area` is refused, with that cure.
Changing what `cell_area` gives was not chosen: a view that weights it by the cosine of the latitude would have gone wrong in silence.

**Test.** In `tests/views/test_own_views_pieces.py`, such a sum was 1,600 where the stock one was 1.4e13.

**Cost.** A view that converted `cell_area` rightly must be changed too.
