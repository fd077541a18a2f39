# Bug 1081: an unrelated skip and an agent's restart lose an applied action

State: open

A model found it, testing the fix of [bug 761](bug-761-resume-repeats-a-firing-with-no-cause.md), which caused it. Release cdf9a99a doesn't have it.

**How.** An alarm had acted, and was later forgotten. A resume skipped an earlier, unrelated command, and an agent was down for 8 s, from before the limit was passed. The action never ran: the pond was 34.5 m, not 6.5. The history listed the firing as `skipped`, and the status named no problem.

**Cause.** The logged firing is skipped, and testing the alarm anew needs values that come through that agent.

**Fix.** None has been tried. Repeating the firing wherever values are lacking would bring bug 761 back for those steps.

**Test.** `test_an_applied_action_survives_an_unrelated_skip`, in `tests/past/test_skipped_firings.py`, is a strict expected failure. It shows a milder form: in the simulator the values arrive once the agent is back, so the action is 210 steps late. Why real processes lose them was not traced, so check a fix with those too.
