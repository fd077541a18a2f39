# Bug 1124: `token adopt` was undone by the next resume of an old folder

State: fixed

Found by a model, testing the fixes of bugs 780 to 808 as an operator. The folder was from before 8e48277. The fix of bug 861 caused it.

**Cause.** Such a folder doesn't name its inode, so `init` takes it for a copy. `adopt` took it for the original, and so named none.

**Fix.** `adopt` names it.

**Test.** `test_adopting_lasts_in_a_folder_that_is_too_old_to_know_its_home`, in `tests/system/test_revoking_for_good.py`.

**Cost.** None.
