# Bug 1081: an unrelated skip and an agent's restart lose an applied action

State: fixed

A model found it, testing the fix of [bug 761](bug-761-resume-repeats-a-firing-with-no-cause.md), which caused it. Release cdf9a99a doesn't have it.

**How.** An alarm had acted, and was later forgotten. A resume skipped an earlier, unrelated command, and an agent was down for 8 s, from before the limit was passed. The action never ran: the pond was 34.5 m, not 6.5. The history listed the firing as `skipped`, and the status named no problem.

**Cause.** The logged firing is skipped, and testing the alarm anew needs values that come through that agent.

**Fix.** [One rule for firings](../firings-and-skips.md). A resume no longer skips an action by itself. It is refused until the firing is in `skip` or `keep`, and a kept one is repeated by the ranks alone.
An alarm that is tested anew, as in a branch, still misses the steps at which an agent is down, as in any run. Its series lists them as a gap.

**Test.** `test_an_applied_action_survives_an_unrelated_skip`, in `tests/past/test_skipped_firings.py`, which now gives `keep`. The refusal is in `tests/past/test_what_ifs.py`.
The test after it has the alarm tested anew across an agent's restart, and `tests/past/test_days.py` has random days that keep firings.

**Cost.** Such a resume takes a second launch, and `attach` has one more argument.
