# Bug 527: a scatter no finer than the mesh can change its integral and be `applied`

State: open

Found by a model, testing as a user. Ones over a box of 2.8 by 4 cells wrote 2 by 4 cells, so the integral was 8 for 11.2.

**Cause.** Cells are chosen by their centres, as for `set`. Only a finer array's edge is [checked](inputs-that-arrive.md#resampling).

**Why it is open.** Checking every array is a matter of deleting one condition. But a coarse tile of terrain whose box is off the cells' edges would then often be `partial`, though each cell
has the value that was meant, and the command line would exit with 4. The command doesn't say whether its array is a source or a surface. A fix needs it to.

**Test.** One in `tests/commands/test_resampling.py` is expected to fail.
