# Bug 2265: a command in doubt kept a client from hearing of a loss

State: fixed

A model took a run over from an old backup under live clients. Those with a command in doubt were never told that their acks had been dropped. Every later command timed out, and blamed the gateway.

**Cause.** The client withdrew the command in doubt. The gateway refused each withdrawal for the dropped ack, and the client sent it again for ever.

**Fix.** The client settles such commands as unknown, as it does when the log has forgotten it. Later commands then get the refusal.

**Test.** The second of `tests/system/test_clients_after_a_take_over.py` failed before.

**Cost.** None.
