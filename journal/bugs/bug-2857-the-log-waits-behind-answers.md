# Bug 2857: the log took 0.2 to 1.4 s to answer, though its syncs took 4 ms

State: fixed

A model found it on 240 machines, where acks took 1.8 s at the p99. Those records are gone, so each cause below is shown on one machine, and none is proved to have acted there.

**Causes.**

- The log's members share the gateways' links. Bursts of answers overflow the queue there, and the members' connections resent up to 5,700 packets in 25 s. Each waited TCP's usual 200 ms, where our own links wait 20. One, two and three losses in a row make 0.2, 0.6 and 1.4 s.
- An ack passes such a queue several times, so a long queue delays it even with no loss.
- The wait is timed on the gateway's loop, so it included [that loop's stalls](bug-2852-one-message-holds-a-gateway.md).

**Fix.** A member's supervisor borrows each new socket of its etcd with `pidfd_getfd`, and gives it our links' waits. `ss` then showed 24 to 148 ms in place of 204 to 264, but for some that stayed at 204. Where that call is forbidden, nothing changes.

These had 16 nodes, three gateways, steps of 1 s and about 300 acks in each phase. The two builds ran in turn, twice.

| Each gateway's link | Load | p99, ms: before | After | The slowest, ms: before | After |
|---|---|---|---|---|---|
| 200 Mbit/s, with a queue of 4 ms | Queries | 51; 54 | 77; 80 | 58; 182 | 125; 140 |
| | And three gathers | 122; 94 | 74; 78 | 418; 129 | 115; 163 |
| 100 Mbit/s, with a queue of 32 ms | Queries | 253; 176 | 220; 190 | 387; 206 | 313; 255 |
| | And three gathers | 560; 796 | 729; 607 | 1,248; 863 | 886; 718 |

**So the gain is small, and these runs hardly resolve it.** It shortens the worst waits beside a gather. Behind a long queue the target of 250 ms is missed, and the median is about 100 ms: that is the queue, and not loss.
Only a shorter queue would mend that, or members on machines of their own. The gathers' [limit](bug-2856-a-full-link-serves-nothing.md) came after these runs, and acts only on far longer queues.

**A wrong guess.** Each run logged three waits of 0.9 to 1.9 s, one for each gateway. The phases' counts leave them out, so they probably came as the members started.

**Test.** `test_a_childs_connections_are_hastened_once_and_left_open` in `tests/wire/test_resending.py`.

**Cost.** The supervisor lists etcd's descriptors four times a second.
