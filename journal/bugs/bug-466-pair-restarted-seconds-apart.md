# Bug 466: with the third log member gone, restarting the other two seconds apart stops commands

State: partly fixed

Found by a model, trying to break the log's new rules for two voters.

**Cause.** Both forget their pair before founding, and note the new one only once the partner votes.

**Fix.** A member that is asked to end while it restarts the log as a witness finishes that first, for 8 s at most. Its partner is then a witness, even if its supervisor had yet to notice its promotion.
[Bug 478](bug-478-second-voter-of-a-closed-log.md) was the last part of the same interval.

**What stayed.** A founder that is killed before its partner has joined, or whose partner takes over 8 s to copy the log. Under `--supervise`, SIGINT leaves it 3 s. Commands then wait for the third member, and none is lost.

**Why the notes can't just be kept.** The founder may go on with the third member instead, and its disk may then go back to the moment of founding. Both disks are then as they would be after the kill, and reopening from them loses acks.
This is [bug 38's proof](bug-38-two-members-cannot-reopen.md#what-the-members-disks-cant-show) again, and holds for as long as a founder may go on with either member.
Keeping the third out until the partner has joined would make that safe. It needs a new key in the log, a note that outlives its folder, and another rule for who may found, so it was weighed on paper only.

**Tests.** `test_the_founder_may_stop_before_its_partner_has_joined`, in `tests/log/test_member_pairs.py`. Its `ended` case failed without either half of the fix, and `killed` and `out of time` are expected to fail. [Seals](../log-absent-member.md#seals) don't close it: the founder has broken its own by then.
The finder's case, in `tests/log/test_operating_own_etcd.py`, passed 30 of 30 under load.

**Found again,** by a model that killed both members a second time, just as they had deleted their notes. A blind kill about a second after the restart hit that interval in one of two runs.
Its proposal was to keep the note until founding has ended. That doesn't help the founder, whose note names a folder that is no longer its newest, and it is unsafe for the partner, by the proof above. It was not built.
