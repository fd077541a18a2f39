# Bug 1861: A branch forgot its additions and firings after 16,384 scheduled actions

State: fixed

A model found it twice. An added alarm never acted after a gateway's restart, and a resume moved an action from step 100 to step 400.

**Cause.** Those outcomes were only in the log's table of actions, which drops its oldest.

**Fix.** That table never drops them. An earlier release's snapshot of a branch whose table is full is passed over, and the records are read in its place.

**Test.** `tests/log/test_others_checkpoints.py` lowers the cap to 4, and so do the seeded branches of `tests/past/test_branches.py`. They failed before.

**Cost.** The table can be longer by one entry for each addition, record, alarm and firing.
