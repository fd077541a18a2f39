# Bug 1207: a restored log doesn't know that it lacks a firing which ran ahead

State: open

A model found it on real processes. The fix of [bug 749](bug-749-alarms-in-a-branch.md) caused it, and release cdf9a99a doesn't have it.

**How.** A checkpoint held a firing that had run ahead of its entry, and the backup lacked it. After `--accept-loss` and a resume, the history didn't list it as `lost`. The next command got its index, and a replay from the start gave 124 m where the run had 72.

**Cause.** `_catch_up_with` goes by the checkpoint's index, and not by `orders.ahead`.

**Fix.** None has been tried. A gap in the log must now end at the checkpoint's index, and this one would follow entries that are yet to be repeated.
With bug 1204, that makes eight bugs of running ahead. [Alarms in a branch](../alarms-in-a-branch.md) names the design that would remove the kind.

**Test.** `test_a_restored_log_admits_that_it_lacks_an_action_which_ran_ahead`, in `tests/past/test_what_ifs.py`, is a strict expected failure.
