# Bug 799: acks stop for many seconds if a log member is lost while another rejoins

State: partly fixed

Found by a model, in a check of the whole system under faults. They stopped for 14 and 18 s.

**Cause.** One voter of two is no quorum, so the log is founded again. That takes many rounds of questions, and each waited a second for the silent member.

**Fix.** A member that was silent last time gets 0.1 s. Its late answer is never used, so the rules of founding see nothing new. Three trials took 7.6, 7.2 and 10.2 s, against 14.2, 12.2 and 14.2.

Four of the rest pass before the joiner gives up. A wait of 0.5 s in place of 3 was tried: three trials each took 5.1 s, against 7.5, 6.6 and 8.0. That is still far from 2 s, and is about as long as an election, each of which could then cost a joiner its copy. It was not kept.
Reaching 2 s would need a joiner that votes with its old disk, which may have gone back.

**Test.** The first in `tests/log/test_others.py`. The case of 2 s in `tests/log/test_member_rejoining.py` is expected to fail.

**Cost.** A member that returns is heard a round later.
