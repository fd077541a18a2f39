# Bug 507: a log member whose etcd takes over 3 s to start never rejoined

State: fixed

Found by a model, trying to break the fix of bug 465, which caused it. It was never released.

**Cause.** A learner's port refuses until its etcd listens, and each try was removed after the same 3 s.
The time also ran from before the member was started again, so a new learner could be removed at once. That failed `test_a_voter_goes_on_with_the_third_while_that_is_a_learner` once under load.

**Fix.** Each learner is timed by itself, and the next has twice as long, until one has become a voter.

**Test.** `test_a_learner_that_is_slow_still_joins[to start]`, in `tests/log/test_member_pairs.py`, failed before the fix.
