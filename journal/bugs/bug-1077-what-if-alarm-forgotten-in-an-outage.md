# Bug 1077: an alarm that first fires in a what-if can lose its action

State: fixed

A model found it, testing the fix of [bug 1076](bug-1076-retested-alarm-loses-its-action.md). Release cdf9a99a has it too.

**How.** The alarm had never fired in the original run, and was later forgotten. After a skip it passed its limit, while no gateway was up until after that `forget`. It never acted, and nothing said so.

**Cause.** `Alarms._outlives` holds only for an alarm whose earlier firing is tested anew.

**Fix.** [One rule for firings](../firings-and-skips.md). The log says which alarms a skip or a branch has reopened. Each is tested to its last step, and acts after its `forget` if it passed its limit ten steps or more before. A later firing races the `forget`, as in a live run, and the history shows it as rejected if it loses.

**Test.** The last in `tests/past/test_what_ifs.py`, and `tests/past/test_changed_pasts.py`.

**Cost.** One more number in format 5's control record.
