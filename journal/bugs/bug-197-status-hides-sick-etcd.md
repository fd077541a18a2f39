# Bug 197: status showed nothing wrong while etcd was full, or a member was dead

State: fixed

A model that tested the operator's tools found it. At its quota etcd refused every command, and status had no problem. Nor did a dead member show, though the next fault would stop commands.

Status gave only the last round's error, and the next read cleared that. Nothing looked at the members.

Each gateway now asks every endpoint for its status, every 2 s. It reports a quota's alarm, and a member that has failed twice and not answered for 5 s.
An etcd that gives its status only to its administrator shows no alarm this way.

The tester's `test_status_shows_a_log_that_takes_no_commands` and `test_status_shows_a_lost_member` were expected failures, and pass now.

One fault trial on a loaded machine then showed a voting member as absent for a minute, through a proxy. It did not repeat. I can't name
the cause, so the probe now survives any error, waits 5 s in place of 2, and puts its last error in the message.
