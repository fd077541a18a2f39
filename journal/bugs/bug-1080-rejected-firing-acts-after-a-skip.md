# Bug 1080: a rejected firing acts after an unrelated skip

State: fixed

A model found it, testing the fixes of [bug 761](bug-761-resume-repeats-a-firing-with-no-cause.md) and [bug 1076](bug-1076-retested-alarm-loses-its-action.md), which caused it. Release cdf9a99a doesn't have it.

**How.** An alarm was forgotten just as it tripped, so its firing was `rejected`. A resume skipped an earlier, unrelated command, and the action ran after the `forget`: the pond was 0.4 m, not 7.9.

**Cause.** `_caused_by` takes a firing whatever its outcome, and `Alarms._outlives` lets any alarm that is tested anew act after its `forget`.

**Fix.** [One rule for firings](../firings-and-skips.md). If a firing came too late for its `forget`, a new one at that step or later waits its turn, and is rejected too. The log's order shows which came too late.
A first version only kept it from outliving the `forget`. It then ran ahead, won the race, and acted.

**Test.** `test_a_rejected_firing_does_not_act_in_a_resume`, in `tests/past/test_skipped_firings.py`.

**Cost.** None.
