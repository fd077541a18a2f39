# Bug 702: a thin write that finer cells hid in part was `applied`

State: fixed

Found by a model, testing release cdf9a99a. A dike held centres of levels 0 and 2, and none of level 1. Three quarters of it could not be seen.

**Cause.** The ranks compared only the finest level that was written with the finest that was covered, wherever those were.

**Fix.** Each patch looks for selected coarse cells under it that have no cell of its own level in the region within three cells. If any rank finds one, all say whether they hold it, or cover it with a still finer patch. The outcome is then `partial`, with the count in `hidden`.

I first meant to reject such a write, and to look only within the coarse cell. But the tip of an ordinary polygon can hold a coarse centre and no finer one, and a coastline has many tips.

**Test.** `tests/commands/test_reach.py`, and `test_against_a_model.py`.

**Cost.** One more reduction for a polygon or a thin box on a nested mesh, and two more if there are suspects. An `add` over a triangle of 38,000 cells went from 4.9 ms to between 6.3 and 8.6.
