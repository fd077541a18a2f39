# Bug 1206: a what-if's alarm loses its action if its steps are lost until its forget

State: open

A model found it on real processes, testing the fix of [bug 1077](bug-1077-what-if-alarm-forgotten-in-an-outage.md), of which it is the rest.

**How.** In a branch, the station was down while the pond passed the limit and the logged `forget` was repeated. The job was then resumed from its newest checkpoint. The alarm never acted: the pond was 199 m, for a limit of 50.
An agent that is down for long enough does the same with no resume. Only the gap in the alarm's series shows it.

**Cause.** Probably those steps' values never reach a gateway. `Alarms._to_test` also leaves out an alarm that was forgotten before the checkpoint.

**Tried.** Testing those alarms too left the test failing. So the values must be fetched first, which was not tried.

**Test.** `test_an_alarm_of_a_what_if_acts_though_an_outage_lasts_until_a_resume_from_after_its_forget`, in `tests/past/test_what_ifs.py`, is a strict expected failure.
