# Bug 465: if the third log member dies while it copies, a restart of another stops commands

State: fixed

Found by a model, trying to break the log's new rules for two voters.

**Cause.** The fix of bug 420 caused it. A dead learner is kept for about 70 s, and meanwhile only its word lets the log be founded again.

**Fix.** A learner whose port has refused for 3 s is removed like a voter, if there are two voters. That was not possible before, since a sound learner closed its port while it deleted old copies, for as long as that took.
It now holds the port until it has made room. A learner that is removed by mistake starts over, and has twice as long: see [bug 507](bug-507-slow-etcd-never-rejoins.md).

**What stays.** A learner that is silent, as when its machine is off, is kept for about 70 s. A silent voter is kept for 60 s.

**Tests.** `test_one_restarts_soon_after_the_third_has_gone[as a learner]`, in `tests/log/test_operating_own_etcd.py`, was the expected failure. `tests/log/test_member_pairs.py` has a learner that takes 8 s to make room.
