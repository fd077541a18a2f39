# Bug 2054: a box that ends one ulp below the domain's edge omits the last faces

State: fixed

A model suspected it from reading. `3 * 0.3` is such a number, for a domain that ends at 0.9. Maxima and writes then left out the faces on that wall.

**Cause.** A region holds nothing on its high edges, so the last faces count as lying one ulp inside the wall. All other edges forgive rounding.

**Fix.** A gateway moves a box's side onto the high wall if it is within four ulps below it. A box that starts there is moved too, so neighbours still share no face. Logged boxes are not moved, so old logs repeat as they ran.
To move the faces further in would have been one line, but would have changed what old commands write. Polygons are not moved.

**Test.** The last two of `tests/commands/test_booleans_and_last_faces.py` failed before.

**Cost.** Two comparisons for each axis of a box, in the gateway. It was not timed.
