# Bug 798: one cut link kept five restarted members closed

State: fixed

Found by a model, testing release cdf9a99a. Nothing was acked for 41 to 85 s, against 7 s with no cut.

**Cause.** The member that couldn't reach the leader took the one learner's place again and again. Each round also waited a second for it. On two cores, asking through every relay at once used up the CPU, so that nobody heard all the others in one round.

**Fix.** Such a member leaves the place to those who wait. A question takes one relay at a time, five members ask a third as often, and joiners' turns are staggered. See also [bug 799](bug-799-voter-lost-while-another-rejoins.md).

**Test.** The last two in `tests/log/test_others.py`.

**Cost.** None seen. The whole fix took 9 s on four cores, once. The first change alone left 132 s on two cores. With bug 799's, it took 20 s on four. With all but the staggering, two cores still took over 35 s, and the whole was not timed there.
