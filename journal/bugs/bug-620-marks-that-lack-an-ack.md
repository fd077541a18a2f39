# Bug 620: two members reopened the log without an acked command that no mark had

State: fixed

It came with [letting the marks speak for an absent member](../log-absent-member.md), and no release has it. A model that reviewed that design showed it on real members.

**How.** Member 0 is down, and 1 and 2 ack a command while the run's folder refuses the gateway's mark. All stop. The disk of 1 goes back to before the command, and 0 and 1 start.
Their disks agree and hold every marked record, so they restart the log after 2 s. The 20 s for disks that differ don't apply.
Member 2 then joins the shorter log. It takes its one extra record for one that was never acked, and sets that disk aside with no message.

**Cause.** A mark may lag, so marks prove only that a log is short. The rule reads them as proof that it is whole.

**Test.** `test_an_ack_that_no_mark_has_survives_a_rollback_while_its_other_holder_is_away`, in `tests/log/test_member_losses.py`, failed and now passes.

**Fix.** The rule is sound only if no disk has gone back, and nothing showed that. For a while it needed the operator's word. It has now been deleted, and [seals](../log-absent-member.md#seals) show that much.
