# Bug 881: **+ Peaks** changed the field of a command's form

State: fixed

**Found by.** A model, testing a fix.

**How it showed.** A user chose `inflow` in `add`, pressed **+ Peaks**, and went back. The form then added to the map's field.

**Cause.** The fix of bug 864 shared what a button had filled in, including inputs that commands have too.

**Fix.** A button's texts go only to the same view's other forms.

**Test.** `tests/console/test_forms.py`.

**Cost.** None.
