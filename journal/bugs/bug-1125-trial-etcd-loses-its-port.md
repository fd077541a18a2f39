# Bug 1125: a backup from stopped members' disks failed when another socket took its port

State: fixed

A model saw `test_one_command_reopens_a_log_whose_killed_members_wait_for_a_lost_one` fail once on a busy machine, with etcd's "address already in use".

**Cause.** The etcd that reads a disk got two free ports, which were let go before it started.

**Fix.** They stay bound while it runs, so the kernel gives them to nobody else.

**Test.** `test_a_trials_port_is_held_and_yet_open_to_etcd`, in `tests/log/test_bolt.py`.

**Cost.** None.
