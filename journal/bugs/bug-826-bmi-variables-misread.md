# Bug 826: a BMI model's grids and values were misread

State: fixed

Found by a model, testing release cdf9a99a. A raster whose y falls had half of its sum. Masked values counted. An origin that was returned as a tuple became 0.
A model with only scalars lost its unit of time. A 4-byte `float` was left out, or read as 8 bytes.

**Cause.** Whatever the runner didn't expect fell through to something else: to quadrilaterals, to the data under the mask, or to a buffer of zeros.

**Fix.** It was read against the BMI's documents. Falling axes are flipped, both ways. A mask becomes `valid`, or NaN where there are no boxes, and the model keeps what is under it.
A function that neither fills its buffer nor returns values is found by a mark in the buffer, and its variable is left out. `get_var_itemsize` sizes a type's name.

**Tests.** `tests/bmi/test_grids.py`, which failed before. Landlab's overland flow runs in the tests. The raster of bmi-geotiff 0.4 is left out with the reason,
since it claims 12 values on 6 faces. With its location changed to nodes and an empty `update`, its sum and its maximum's place were right.

**Cost.** A copy for each read of a flipped grid, and a second `get_value` for a mask. A run on such a grid that is resumed from the release repeats its commands on the right cells, which may differ from those that it first wrote.
