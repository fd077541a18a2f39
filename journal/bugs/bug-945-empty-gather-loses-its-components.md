# Bug 945: an empty gather of a vector field has the shape (0,)

State: open

A model found it while [testing the contracts](../contracts-testing.md). Where a region holds no point, `value[:, 0]` raises, since the shape is not (0, 3).

**Cause.** No declaration gives a field's components. Agents read them from their ranks' arrays, but the gateway drops the portions that have no items, and then assumes one component.
`PointsPieces.take` makes the same mistake for a solver's own view: it looks only at the arrays of the chosen rows.

**Fix.** None was tried. If no rank that is asked has a point, only a declaration could tell.

**Tests.** `tests/bulk/test_empty_gathers.py` and `tests/views/test_own_views_pieces.py`.
