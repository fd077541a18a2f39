# Bug 956: the console's map stopped beside a globe's seam if patches were shown

State: fixed

A model found it, testing the fix of bug 842, which caused it.

**Cause.** The page asks for the patches half a cell beyond what is in sight, and the new check of the seam refused that box.

**Fix.** The box ends at the domain's edge.

**Test.** `test_patches_are_shown_beside_a_globes_seam`, in `tests/console/test_values.py`.

**Cost.** None. With [bug 951](bug-951-totals-refused-on-a-globe.md), the lesson is to look for the product's own callers before refusing an argument.
