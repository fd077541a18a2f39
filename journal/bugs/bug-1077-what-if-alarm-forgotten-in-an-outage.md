# Bug 1077: an alarm that first fires in a what-if can lose its action

State: open

A model found it, testing the fix of [bug 1076](bug-1076-retested-alarm-loses-its-action.md). Release cdf9a99a has it too.

**How.** The alarm had never fired in the original run, and was later forgotten. After a skip it passed its limit, while no gateway was up until after that `forget`. It never acted, and nothing said so.

**Cause.** `Alarms._outlives` holds only for an alarm whose earlier firing is tested anew.

**Fix.** None has been tried. Simply dropping that condition would fire an alarm that had passed its limit just before its `forget` in the shared past. It should hold from the first step that a skip changes, which the log keeps only for branches.

**Test.** The last in `tests/past/test_what_ifs.py` is a strict expected failure.
