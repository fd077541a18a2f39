# Bug 701: putting a gather back wrote invented values

State: fixed

Found by a model, testing release cdf9a99a. Cells that had been dry got the nearest wet cell's level: 96 went from 0.25 to 9. On a still nested mesh, a round trip took a sum from 114.4 to 127.4. Both were `applied`.

**Cause.** A scatter carried one dense raster, so the client flattened the levels and filled the gaps. The journal had rejected sending the patches, since they "would fail after a regrid".

**Fix.** A scatter takes `patches` and `known`. A cell takes its own saved value. After a regrid it takes the mean of the finer cells that fill it, or else the coarser cell that holds it. Any other is left alone, and counts as `lacking`, unless it still holds no number.
A gather of another mesh still goes as a raster, with `known`.

**Test.** `tests/commands/test_against_a_model.py`, over nested, staggered, masked and holed meshes, with regrids.

**Cost.** A byte for each cell, if any is masked. A face or vertex that a regrid has made is left alone, since none covers another.

**The fix caused three bugs,** which a model found by testing it. Whole patches were sent, so a gather of 100 cells was too large to schedule, and a value beyond the field's limits outside the region was refused. Patches are now cut to the region and four cells more, and such values count as unknown.
And I had left out points whose value was NaN, with the outcome `applied`. Such a gather is refused again. `tests/client/test_put_back.py` shows all three.
