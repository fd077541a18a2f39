# Bug 1207: a restored log didn't know that it lacked a firing which ran ahead

State: fixed

A model found it on real processes. The fix of [bug 749](bug-749-alarms-in-a-branch.md) caused it, and release cdf9a99a doesn't have it.

**How.** A checkpoint held a firing that had run ahead of its entry, and the backup lacked it. After `--accept-loss` and a resume, the history didn't list it. The next command got its index, and a replay from the start gave 124 m where the run had 72.

**Cause.** `_catch_up_with` went by the checkpoint's index, and not by `orders.ahead`.

**Fix.** The checkpoint has all that the firing said, and its action's step. So the resume logs it again, at its old index, and a replay repeats it. The lost commands that it had overtaken never applied, and are logged as skipped.
Refusing the checkpoint would strand a solver that keeps only one. A new index would have to be changed in the ranks' orders and outcomes too.

**Test.** `test_a_restored_log_admits_that_it_lacks_an_action_which_ran_ahead` and the next, in `tests/past/test_what_ifs.py`.

**Cost.** In format 5, a record with a gap may have decisions too. The checkpoint is refused if the firing overtook over 2,048 commands, or if 2,048 later actions or 64 later `forget`s have pushed it out.
