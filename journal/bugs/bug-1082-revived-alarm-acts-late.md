# Bug 1082: a stopped alarm that a resume brings back acts far too late

State: fixed

A model found it, testing the [stopping of dear orders](../firm-orders.md), which opened this way to it. Release cdf9a99a stops no alarm.

**How.** An alarm was stopped as too dear, and the pond then passed its limit. After a plain resume from before the stop, it fired at step 236 and acted at 524, behind the last logged command. With no later command, it acted within 2 steps.

**Cause.** `Alarms._fire` lets a firing run ahead only in a branch or after a skip. It assumes that a plain resume has no new firing among the steps that it repeats.

**Fix.** [One rule for firings](../firings-and-skips.md). In a plain resume, a firing runs ahead if it would otherwise wait over ten steps, and its alarm has no logged `forget`. So it only hastens an action that was to come anyway.

**Test.** `test_a_stopped_alarm_that_a_resume_brings_back_acts_at_once`, in `tests/past/test_skipped_firings.py`.

**Cost.** The steps after that action differ from the first attempt's. That could stop the resume, which was [bug 1403](bug-1403-late-firing-breaks-every-resume.md).
