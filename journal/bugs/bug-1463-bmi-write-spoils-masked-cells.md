# Bug 1463: a failed write changed what a BMI model had masked

State: fixed

A model found it, testing the clients. The fix of [bug 826](bug-826-bmi-variables-misread.md) caused it; release cdf9a99a doesn't have it.

**How.** On a curvilinear or unstructured grid with a mask, a `set` of the whole domain was `failed` with nothing `changed`. Yet the masked cells had its value, and with a mask of dry cells the model was given NaN.
On a raster too, a write failed if it made a cell dry.

**Cause.** A write is read back, and the getter gave NaN for every masked cell. Putting the write back then sent NaN, which meant "keep what is there" if the cell was still masked, and NaN if not.

**Fix.** A step's commands see what they have sent, even under the mask. And NaN stands for what a cell held when this step's commands found it masked.
So on such grids a `set` writes masked cells too, as in the release, and an `add` leaves them alone. A raster's masked cells are still never written.

| Not chosen | Why |
|---|---|
| Leave masked cells out, as on a raster | Only a mesh of boxes has `valid`. The runner would have to drop those values, and the outcome would still count them |
| Refuse a write that covers one | No `set` of a whole domain could apply |
| Show commands the data under the mask | An `add` would turn a mark of -9999 into a reading |

**The fix caused a bug.** A model, testing it, wrote a variable, masked some of it through another, and added to it, all at one step. The mark of -9999 became -9998.
A masked cell is now shown only while it has the value that was sent, or has yet to come back with it. `test_a_mark_that_appears_after_a_write_stays_masked` failed before.

**Test.** `test_a_write_may_move_the_mask_and_is_put_back_whole`, in `tests/bmi/test_grids.py`, failed before. The finder's script passes.

**Cost.** A copy of each written variable, or two if it has a mask, until it is next read at a later step.
