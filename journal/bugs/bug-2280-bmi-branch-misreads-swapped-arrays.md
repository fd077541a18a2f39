# Bug 2280: a BMI branch misread big-endian arrays

State: fixed

A model found it, testing the fix of [bug 1908](bug-1908-bmi-branch-copies-views.md). A model read its terrain with `np.fromfile(path, ">f8").reshape(...)`. A branch with no change gave 70.5 where its parent gave 376. Release 0.3.0 did that too, and that fix spread it to masked arrays.

**Cause.** NumPy turns an array to the machine's byte order as it unpickles it. A view of it was rebuilt with its own dtype, over the swapped bytes.

**Fix.** Such an array is saved in the machine's order, and is turned back as it is loaded. For checkpoints of 0.3.0, the loader compares each array's dtype with the one in its stored state, and turns it back before any view is made. Only the unpickler that is written in Python shows that state. Its name is private, and a test fails if it changes.

**Options.** Pickle's protocol 5 was not used, since the arrays that it loads don't own their memory. Guessing at load time would be wrong for a view that has the other order on purpose. The loader alone would not do for new files, since a subclass of array may wrap its state.

**Test.** The `swapped` cases in `tests/bmi/test_checkpoints.py` failed before, and so did the old file's.

**Cost.** One copy of each such array at a save and a load. A branch loads a model of many small objects more slowly, once. These are seconds of CPU, from one run each:

| The model | Before | After |
|---|---|---|
| Ten arrays of 80 MB | 0.68 | 0.73 |
| A million floats in a list | 0.05 | 0.43 |
| 100,000 small arrays | 0.11 | 1.1 |
