# Bug 2204: an array whose edge lay over land was `partial`

State: partly fixed

A model added rain over a box round a lake. Every wet cell got just what was asked, and the outcome was `partial`. Release 0.3.0 has it too.

**Cause.** The ranks' estimates follow the whole edge, and ignore the field's `valid`.

**Fix.** From format 7 on, a field with `valid` is judged by [the measured loss](../measured-losses.md) alone, which leaves out the cells that are not valid.

**What is left.** On a nested mesh the measure ignores the mask too. A rank with a finer patch takes away what the coarser cells under it count for, and can't know which of those are valid. These ways round were considered, and not built:

| Option | Why not |
|---|---|
| Guess a hidden cell's mask from the finer cells | It is wrong along a coast, and everywhere if the solver marks covered cells as not valid. So it could hide a true loss |
| Estimate only on ranks that have a valid cell on the edge | The fate would depend on which rank has which patch, so a resume could differ |

**Test.** `test_an_edge_that_lies_over_land_loses_nothing` in `tests/commands/test_small_losses.py` failed for a box and a polygon. Its nested cases are expected to fail.

**Cost.** If a node is not heard, a masked field's write has no estimate to make it `partial`, so [that gap](bug-1759-polygon-loses-its-source.md) is wider there.
