# Bug 425: a Python driver reported a good save as a failure

State: fixed

Found by a model, checking the fix of bug 394, which caused it and had removed the test that showed it.

**Cause.** The shell between driver and solver was ended, while the driver ran on.

**Fix.** The driver is paused too, as far as [bug 424](bug-424-python-driver-runs-on.md) is fixed.

**Test.** `test_a_good_save_is_no_failure` in `tests/found/test_python_driver_under_the_launcher.py`, which its finder saw fail.
