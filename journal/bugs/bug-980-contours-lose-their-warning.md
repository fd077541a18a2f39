# Bug 980: saved contours lacked the warning that their field had been defined anew

State: fixed

A model found it, testing the console.

**How.** A recorded map's caption and CSV said "by an earlier definition of q". Its GeoJSON named only `q`.

**Cause.** The page didn't send that warning with the picture.

**Fix.** Each feature has it as `note`, like the CSV's column.

**Test.** `test_a_name_that_is_defined_anew_is_not_mixed_with_its_old_meaning`, in `tests/console/test_changes.py`, failed before.

**Cost.** None.
