# Bug 420: after a restart, losing one of the first two voters stops commands

State: fixed

A model, testing the core, saw it twice under load, for 13 and 33 s. It repeats if the third member is paused while the first two open the log. No acked command is lost, and commands go on once the lost member is back, with any disk or none.

**Cause.** The log opens with two voters, and the third joins later. Until then every commit needs both, and so does the third's joining.

**Fix.** The third is the two voters' *arbiter* from before the log opens, so either may restart the log with it. [That page](../log-two-voters.md) has the rules, the designs that were rejected, and the cost.

**Wrong guess.** A first attempt concluded on paper that no third could be trusted, since it may come back with any disk. Its memory can be, for as long as it is the same process.

**What stays.** A voter that is lost within the few milliseconds of a change of members, such as the third's promotion, is waited for as before. So was one that is lost before the log has opened, until [bug 478](bug-478-second-voter-of-a-closed-log.md).

**Tests.** `test_after_a_restart_one_member_may_stop`, in `tests/log/test_member_disks.py`, failed with a late third member, and passes unchanged. `tests/log/test_member_pairs.py` has the rest.
