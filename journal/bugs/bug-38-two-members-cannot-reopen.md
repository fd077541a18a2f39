# Bug 38: two sound members couldn't reopen the log, and with two disks gone the repair lost commands

State: partly fixed

The project's own notes admitted both, and a model that tested the operator's tools showed them.

## With one member gone, a restart of another stopped commands

A restarted disk may be an old copy, and the member that kept running may have lagged, or been cut off while the other two acked. So it took all three.

Now the two that remain remove the absent one from the voters: once its port has refused for 3 s or been silent for 60 s, or when one of
them is ended and the port refuses. From then on nothing commits without both. So a supervisor that sees its own etcd be one of two voters knows
that its disk has every ack, and restarts the log as soon as the other is back, with any disk or none. Nobody else may found meanwhile.

I tried two other designs on paper. A mark on a cleanly stopped disk fails when a restore brings back an earlier clean stop. Letting
the witness found with *either* other member fails since both of a pair are witnesses, and each could found with the third.

`test_with_one_member_gone_another_may_restart` in `tests/log/test_member_disks.py` shows it, and `tests/log/test_founding.py` the rules.

Cost: a member that is cut off for over 60 s must copy the log again, and needs both others for that.

## With one member gone, a restart of both others stopped commands

I had counted this as impossible too, but the proof below needs the third to have been a voter. Once it has been removed, each of the two notes their *pair* on its disk, and two such disks [reopen the log](../log-two-voters.md).
`test_two_that_went_on_without_the_third_reopen_the_log`, in `tests/log/test_member_pairs.py`, shows it, also with either disk rolled back.

## What the members' disks can't show

If all three stopped together and one stays away, the log still waits. Take two histories. In one, 0 and 1 hold everything. In the other,
1 and 2 went on acking after 0 stopped, and 1's disk was then restored to that moment. One disk has gone back, which the log promises to
survive. The disks of 0 and 1 are the same bytes in both, so any rule that opens the first loses acks in the second. The same holds if the
second member dies before the first has been removed.

In general, take N disks, acks that are on W of them, and r that may have gone back unnoticed. An ack may then be on only W - r, so reopening must read more than N - W + r.
With 3, 2 and 1, that is all three. A second model has checked this proof: the two that are read may be the one that lacked the ack and the one that has gone back. So no rule over the members' disks can fix what is left.
Only a further witness that every ack waits for could change the count.

At first I held that the [marks](../log-marks.md) don't break the tie. They can prove that a log is short, but not that it is whole: no ack waits for a mark that hangs, and the absent machine may have the only new one.
Making acks wait for them would put the run's folder, one disk, in the path of a log that is replicated in order to do without it.

Two that were *ended* now [seal their disks](../log-absent-member.md#seals), and reopen the log. Two that were killed still wait.
Then, and where each host has its own copy of the folder, an operator [replaces the third](../log-absent-member.md#killed-members-need-a-persons-word) with one command. That gives up its disk, so by the proof above it loses an ack if one of the other two has gone back unnoticed. One can also start the third with an empty disk, or back up from the stopped disks and restore.

## The repair with two disks gone

Commands that were on only those two disks are gone, and nothing can bring them back. But the loss is no longer silent: gateways and exports
refuse a log that ends before their [marks](../log-marks.md), and say how many commands it held. The tester's script now sees that refusal.
