# Bug 1231: two freezes inside a scheduled handler got its later actions rejected

State: fixed

**The fix.** Now [a confirmed action always runs](../confirmed-actions-run.md), so nothing has to tell a freeze from a slow handler. The test is `test_no_freeze_inside_a_quick_handler_costs_an_action`, in `tests/races/test_confirmed_actions.py`.

The rest of this page is about the earlier design, and tests that it names may have gone.

A model found it, testing the fix of [bug 153](bug-153-schedules-ignore-budget.md), which caused it. One rank was stopped twice for 2 s inside a handler of 5 ms, and 24 of 30 acked actions were rejected.

**Cause.** Only one slow call of a kind was left out of its debt.

**Fix.** A call in which some rank stands still for nine tenths of the time is a stall. Four are left out, unless one follows another, until the budget has paid for them.
A first version asked that no rank had computed. Another model showed that ranks which spin in the handler's own collective then hid the stall.

**Cost.** A stop looks like a handler that blocks. So one that blocks at every other call runs up to six such calls ahead of the budget, and not two. A tester's five of 2 s made 10 s of steps take 20. More freezes than four, or two in a row, still reject actions.

**Test.** `test_a_few_freezes_inside_a_quick_handler_reject_nothing` and the next, in `tests/races/test_confirmed_actions.py`. The cost is an expected failure there.

**Why that stays.** A rank's clocks read the same for a freeze and for a handler that sleeps. So each freeze that is forgiven is one more such call, and forgiving fewer was this bug.
