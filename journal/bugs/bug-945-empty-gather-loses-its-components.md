# Bug 945: an empty gather of a vector field has the shape (0,)

State: fixed

A model found it while [testing the contracts](../contracts-testing.md). Where a region held no point, `value[:, 0]` raised, since the shape was not (0, 3).

**Cause.** No declaration gives a field's components. Agents read them from their ranks' arrays, but the gateway dropped the portions that had no items, and then assumed one component.
`PointsPieces.take` made the same mistake for a solver's own view: it looked only at the arrays of the chosen rows.

**Fix.** Both take the shape from points outside the region.

**The rest needed a declaration,** `Field(components=3)`, which the ranks check against the array. An empty gather, `values` and `rows` then have that shape, also for an expression. If the set has no point at all, nothing shows the components. A first attempt looked at the arrays of ranks with no rows, and found none: such a rank's functions are never called, so that a solver need not allocate anything there.
A scalar field and a vector field then make the same calls. The same holds for a solver's own view on a node with no point.

A model that retested this found that stock `values` of an empty region has the shape (0,) too. It asks only the nodes near the region, often none.
A second round was tried, which asked all nodes for any one point. The query then gave (0, 3). But a record has only one round: one of an empty region lost all of its 43 steps to a gap.
Every empty answer would also cost a round on all nodes, and a query's shape would differ from its record's if records skipped that round. So it was dropped.

**Tests.** `tests/bulk/test_empty_gathers.py`, and `tests/views/test_own_views_pieces.py`.

**Cost.** One more field in a gather's manifest.
