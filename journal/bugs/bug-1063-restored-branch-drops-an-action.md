# Bug 1063: after a restore, an alarm's action was applied and never ran

State: fixed

A model found it, testing the fix of [bug 749](bug-749-alarms-in-a-branch.md), which had caused it.

**How.** The checkpoint had firing 5, which had run ahead. The older log gave that index to another alarm's firing.

**Cause.** The ranks knew such firings by index alone.

**Fix.** `Orders.ahead` has each one's alarm too.

**Test.** `test_a_firing_acts_though_a_restored_log_gives_it_the_index_of_one_that_ran_ahead`, in `tests/past/test_what_ifs.py`.

**Cost.** It changed format 5, before that was released.
