# Bug 1411: skipping the `forget` that had overtaken a firing left an alarm that never acted

State: fixed

A model found it on real processes. Release cdf9a99a has it too.

**How.** A `forget` was logged just before its alarm's firing, which was rejected. In a branch that skipped the `forget`, the alarm was listed as fired, and its action never ran.

**Cause.** The firing's step was before the skipped command's, so it was not tested anew, and its rejection was repeated.

**Fix.** Such a firing is skipped with that `forget`, and its alarm is tested anew.

**Test.** `test_an_alarm_acts_once_the_forget_that_overtook_its_firing_is_skipped`, in `tests/past/test_skipped_firings.py`.

**Cost.** None.
