# Bug 262: with dear upkeep, no frame was ever kept again

State: fixed

Found by a model, running a fault trial at the default budget that had usually lifted it (`abacus-timers`, seed 7108, on a busy machine). Upkeep took 3.5% of
the step and the agents' reports 0.8%. At step 30,035 the newest kept frame was of step 1,107, ten minutes earlier. Gathers waited until 512 were open, and were then refused.

**Cause.** What fresh frames take beyond their allowance is a loan, and the agents' reports count as fresh frames. Reports go on when the ranks answer, so the loan
grew faster than it was repaid. A frame for a gather, or for a hung run, was kept only while that loan was small.

**Fix.** Those frames now wait only for their own part of the loan, which is repaid first.

**A wrong first attempt.** With that alone, the same trial kept a frame every few steps and charged it to the queries. They got nothing, and overhead reached 5.8%. So while fresh
frames are overspent, even a cheap frame is a loan, and its repayment paces them.

**Test.** `test_frames_are_still_kept_where_upkeep_leaves_too_little_for_the_agents_reports`, in `tests/grant/test_grant.py`. Its three cases kept no frame before the fix.
In the same trial the kept step was then at most 560 steps old in eight readings, and 33 gathers had begun in 90 s, against 6 in eleven minutes.

**Cost.** In that state a gather may wait some ten seconds for its frame.
