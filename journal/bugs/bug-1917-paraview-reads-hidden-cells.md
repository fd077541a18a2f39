# Bug 1917: ParaView's filters read covered and masked cells

State: fixed

Two models found it, testing release 0.3.0. A contour of 400 m had 600 m, and a masked field's integral was NaN where `sum` gave 94.

**Cause.** The plugin only marked covered cells as hidden, which Contour and Merge Blocks of 5.11 ignore. It showed masked cells as NaN.

**Fix.** A box with any covered cell, or any where all fields are NaN, becomes an unstructured grid of its other cells. VTKHDF files hide cells with no value too. Their AMR type makes Contour heed the mark.

**Options.** Cutting into smaller boxes would take no memory. But ParaView averages cells to points within each box, so every cut would add a seam where contours break, and a coast would become thousands of strips.

**Test.** `test_no_filter_sees_a_cell_that_is_covered_or_masked` and `test_a_cell_with_no_value_is_hidden` failed before.

**Cost.** Only boxes that lack some cells cost more. These were built once each, on a busy machine:

| Mesh | Before | Now |
|---|---|---|
| One box of 1,000², with a finer one | 0.02 s, 10 MB | 0.21 s, 67 MB |
| One box of 128³, with a finer one | 0.01 s, 20 MB | 0.55 s, 209 MB |
| 1,024 boxes of 16², each partly covered | 0.13 s, 5 MB | 0.25 s, 19 MB |
