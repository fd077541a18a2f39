# Bug 1853: A branch's tracks were stopped for their cost at its very end

State: fixed

A model found it with the manual's study and three tracks. The paused branch showed the maps, and its folder lacked all three.

**Cause.** A branch has no budget on its way, but what its monitors spent was still counted as debt. That was called in when the branch arrived.

**Fix.** Nothing that is spent on the way is counted, for monitors or for anything else. Forgiving only the monitors' debt would have left the cadence long, and firings would have waited for it.

**Test.** `tests/past/test_branch_ends.py` advances a branch with an expensive alarm beyond its end. It failed before.

**Cost.** The status of a branch shows no overhead until its end.
