# Bug 2282: a BMI model that mapped a file could not be saved

State: fixed

A model found it, testing the fix of [bug 1908](bug-1908-bmi-branch-copies-views.md), before any release had it. A model kept one row of `np.load(path, mmap_mode="r")`, and every `run.save()` timed out.

**Cause.** The new test for shared memory refused any two arrays that would become copies.

**Fix.** Two that are both read-only pass. An array through which their memory can be written is still refused.

**Test.** `test_a_file_that_is_mapped_for_reading_is_saved_with_its_views` failed before.

**Cost.** None.
