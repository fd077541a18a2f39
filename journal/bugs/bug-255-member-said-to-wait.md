# Bug 255: status said that a member was waiting long after it had joined

State: fixed

Two models met it in fault campaigns, once each. For 60 s a gateway reported "this member is waiting for the others" of a member that was a voter.

Only a waiting supervisor gives that answer. A connection that is still in its TLS handshake when the supervisor gives up the port is not closed with
the rest. It was kept alive, so a gateway's probes could reuse it for good. The supervisor now closes each connection after one answer.

`test_a_connection_to_a_waiting_member_does_not_outlive_the_wait` in `tests/log/test_member_disks.py` makes such a connection, and timed out before.
That this is what happened in the two campaigns is inferred from the message. Cost: a new connection for each call to a waiting member.
