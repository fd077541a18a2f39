# Bug 1200: a firing that was skipped alone acted if its step was missed

State: fixed

A model found it by reading, and showed it in the simulator. It was not tried on release cdf9a99a.

**How.** A resume skipped only a firing. The alarm had no value around that step, so it fired later, and shut the inflow.

**Cause.** A later first value beyond the limit was taken to mean that the limit was passed later.

**Fix.** The alarm is armed again only once it has been seen within its limit, at the firing's step or after.

**Test.** `test_a_firing_that_is_skipped_alone_stays_out_though_its_step_is_missed`, in `tests/past/test_skipped_firings.py`.

**Cost.** None.
