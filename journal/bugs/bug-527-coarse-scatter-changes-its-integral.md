# Bug 527: a scatter no finer than the mesh could change its integral and be `applied`

State: fixed

Found by a model, testing as a user. Ones over a box of 2.8 by 4 cells wrote 2 by 4 cells, so the integral was 8 for 11.2.

**Cause.** Cells are chosen by their centres, as for `set`. Only a finer array's edge was [checked](../inputs-that-arrive.md#resampling), so that tiles of terrain would not be `partial`.
That guessed from an array's resolution whether it was a source. The kind had two more members: an `extent` that equalled the region turned the check off, and each cell was
compared with the 1% by itself, so a long edge could lose several percent unreported.

**Fix.** The command says which it is. `"mean"`, the default, keeps the integral or is `partial`. `"surface"` writes the same values and promises no integral.

The 1% now applies to the whole edge. No rank sees all of that, and votes can't add. But any rank can work out from the array alone what moving its sides to the cells' edges of one level would drop and add.
It reports its own edge cells of each level for which that is over 1%. Gains and losses don't cancel, since the opposite side may lie on another level.
So the test errs towards `partial`: for a source that is only shifted, and for coarse cells that lie under finer ones.

| Not chosen | Why |
|---|---|
| Scale the edge cells by their coverage | Tiles would leave trenches, and a constant would not stay one |
| Give each edge cell an equal part of the 1% | The faint tail of a source would be reported |

**Test.** `tests/commands/test_resampling.py` scatters 300 random arrays over random boxes. Each keeps its integral to 1%, or its shortfall accounts for the difference.
