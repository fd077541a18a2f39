# Bug 1080: a rejected firing acts after an unrelated skip

State: open

A model found it, testing the fixes of [bug 761](bug-761-resume-repeats-a-firing-with-no-cause.md) and [bug 1076](bug-1076-retested-alarm-loses-its-action.md), which caused it. Release cdf9a99a doesn't have it.

**How.** An alarm was forgotten just as it tripped, so its firing was `rejected`. A resume skipped an earlier, unrelated command, and the action ran after the `forget`: the pond was 0.4 m, not 7.9.

**Cause.** `_caused_by` takes a firing whatever its outcome, and `Alarms._outlives` lets any alarm that is tested anew act after its `forget`.

**Fix.** None has been tried. Only a firing that had run should let its alarm outlive the `forget`. A rejected one must still be tested anew, since the skip may trip the alarm sooner, so `retested` alone can't say both.

**Test.** `test_a_rejected_firing_does_not_act_in_a_resume`, in `tests/past/test_skipped_firings.py`, is a strict expected failure.
