# Bug 519: in an upgraded run, `steering.index` differs from the replay's after a skip and a second resume

State: fixed

Found by a model, trying to break the fix of [bug 497](bug-497-index-differs-after-a-skip.md). That fix ignored a checkpoint's skipped commands in any run that an earlier release had begun.
It has been undone, so all runs have the fault again, and this bug has no cause of its own.

**Test.** It shares that bug's expected failures, in `tests/found/test_index_after_a_skip.py`. None of them begins with an earlier release.

**Since format 4,** [the log states each fact](../history-states-facts.md). An action has its schedule's index. Earlier logs keep their meaning. The case is in `tests/races/test_history.py`.
