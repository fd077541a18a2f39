# Bug 2100: at etcd's quota, commands stayed in doubt and were not refused

State: partly fixed

A model found it, filling an existing etcd with other keys. The status named the quota. Yet each client's first command timed out in doubt, and applied whenever room was made. Its later ones blamed a silent gateway.

**Cause.** A full etcd gave `Unavailable`, after which a client must assume that the copy may be logged. Admission never looked at the quota.

**Fix.** While the quota is known, a gateway turns new commands away with `Overloaded`, before they reach the log. The client tries until its timeout, and then knows that the command will never apply.
A command that waits behind one in doubt now gives that one's cause. For the run's own etcd the error advises a restore, since its quota has no setting.

**What failed first.** The gateway learnt of the quota only from its probe, every 2 s. The project's test passed, and the finder's script failed in one of two runs. I take it that another write had named the quota in the status before the probe. Now any request that meets the quota sets the state.

**What stays.** A command that is on its way as the quota is reached stays in doubt, and can't be withdrawn until there is room. etcd's refusal doesn't show that an earlier copy of the same write failed.
No room is kept for outcomes, so the last few acked commands apply and are not confirmed until then.

**Tests.** `test_a_full_etcd_refuses_commands_and_takes_them_again_once_it_has_room`, in `tests/log/test_operating_existing_etcd.py`, and `test_a_full_etcd_acks_nothing_until_it_has_room`, in `tests/log/test_etcd.py`. Each failed without its half of the fix.

**Cost.** Commands are turned away for up to 2 s after room has been made, and the client sends them again.
