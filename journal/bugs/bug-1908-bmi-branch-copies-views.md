# Bug 1908: a BMI branch lost the views of masked arrays

State: fixed

A model found it, testing release 0.3.0. With no change, a branch's greatest depth was 103.0 against its parent's 145.6.

**Cause.** Saving kept only plain views of plain arrays. Others became copies.

**Fix.** Every plain or masked array is saved as a view of the outermost array or buffer that holds its memory, and so is its mask. Afterwards the arrays that were saved by value are tested for shared memory. If any share some, the model is not saved, and a branch starts from the beginning.

**What failed.** The first patch rebuilt a masked array from its data. By reading, that still copied one that owns its memory, as the result of `copy` does.

**Test.** `tests/bmi/test_checkpoints.py` tries 8 kinds of array with 6 kinds of view, through two saves. Most failed before.

**Cost.** One sort of the model's arrays at each save.
