# Bug 2280: a BMI branch misread big-endian arrays

State: fixed for new checkpoints, and open for those of release 0.3.0

A model found it, testing the fix of [bug 1908](bug-1908-bmi-branch-copies-views.md). A model read its terrain with `np.fromfile(path, ">f8").reshape(...)`. A branch with no change gave 70.5 where its parent gave 376. Release 0.3.0 did that too, and that fix spread it to masked arrays.

**Cause.** NumPy turns an array to the machine's byte order as it unpickles it. A view of it was rebuilt with its own dtype, over the swapped bytes.

**Fix.** Such an array is saved in the machine's order, and is turned back as it is loaded.

**Options.** Pickle's protocol 5 was not used, since the arrays that it loads don't own their memory. Guessing at load time would mend old files, but a view may have the other order on purpose. Seeing the stored dtype would take Python's private, slower unpickler.

**Test.** The `swapped` cases in `tests/bmi/test_checkpoints.py` failed before. An old file's case is an expected failure there.

**Cost.** One copy of each such array at a save and a load. It was not timed.
