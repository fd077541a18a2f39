# Bug 420: after a restart, losing one of the first two voters stops commands

State: not reached

A model, testing the core, saw it twice under load, for 13 and 33 s. It repeats if the third member is paused while the first two open the log. No acked command is lost, and commands go on once the lost member is back, with any disk or none.

**Cause.** The log opens with two voters, and the third joins later. Until then every commit needs both, and so does the third's joining.

**Designs rejected on paper.** None was built.

- Opening only with three voters doesn't help: a loss in the same interval then leaves the log closed, for as long.
- The survivor has every ack, and could restart the log with the third. But its partner may only be cut off, and is a witness too, as in [bug 38](bug-38-two-members-cannot-reopen.md).
  If the survivor's disk then went back, the partner would restart the log with it, without the acks in between. A port that refuses doesn't show that the partner has gone, since a witness's is closed between two lives.

What may work is both together, with a closed log's voters never counting as witnesses. That changes who may found, and needs the fault campaigns.

**Test.** `test_after_a_restart_one_member_may_stop`, in `tests/log/test_member_disks.py`, is expected to fail with a late third member, and passes without.
