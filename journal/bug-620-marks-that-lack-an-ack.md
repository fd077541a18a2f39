# Bug 620: two members reopened the log without an acked command that no mark had

State: fixed

It came with [letting the marks speak for an absent member](log-absent-member.md), and no release has it. A model that reviewed that design showed it on real members.

**How.** Member 0 is down, and 1 and 2 ack a command while the run's folder refuses the gateway's mark. All stop. The disk of 1 goes back to before the command, and 0 and 1 start.
Their disks agree and hold every marked record, so they restart the log after 2 s. The 20 s for disks that differ don't apply.
Member 2 then joins the shorter log. It takes its one extra record for one that was never acked, and sets that disk aside with no message.

**Cause.** A mark may lag, so marks prove only that a log is short. The rule reads them as proof that it is whole.

**Test.** `test_an_ack_that_no_mark_has_survives_a_rollback_while_its_other_holder_is_away`, in `tests/log/test_member_losses.py`, failed and now passes.

**Fix.** The rule is sound only if no disk has gone back, and nothing showed that. So it now needs the operator to say so, with `LIVESTEER_NO_DISK_RESTORED=1`.
Without that, bugs 38 and 466 are waits again, which a backup of the two disks or a replacement ends. The tests of reopening now give that word, and bug 38's also runs without it, as an expected failure.

## A rule that would need nobody's word

This is on paper only.

1. A gateway syncs an *open* mark as it starts, before it acks anything. One that can't do so acks nothing.
2. As it ends, after its last ack, it syncs a *final* mark.
3. The marks speak for an absent member only if every gateway's is final. Otherwise the members wait, and name the cure: `livesteer backup`, then `init --resume --from`.

A final mark alone is not enough: one from an earlier life would vouch for a later life whose marks all failed. Nor may a missing mark count as final, since it may have been deleted.

That keeps the resume after a clean end of all gateways. A gateway that is lost with its member's host leaves no final mark, so that case also needs a survivor's record of a quorum read after the last possible ack.
Members that restart beside a live gateway, as in [bug 466](bug-466-pair-restarted-seconds-apart.md), would wait for the third again.

A second proof would cover a clean end with a lost host, and needs no gateway. A member that is ended syncs its journal's last index to the run's folder once its etcd has stopped, and durably removes that note before etcd starts again.
Two disks that match their notes have not gone back, so one of them holds every ack.
