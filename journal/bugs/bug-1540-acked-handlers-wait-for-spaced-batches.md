# Bug 1540: acked handlers wait long once batches come seconds apart

State: partly fixed

A model found it, testing [shared meetings](../shared-meetings.md) in the simulator.

**How.** Steps take 200 ms, each collective takes 20 ms, and one user sends four commands a second. With three tenths of them handlers, acked commands waited 31 to 39 s for a solver with `agree`, and 50 to 58 s without it, on three seeds each.

**Cause.** A batch ended after the budget of one second, however long the gap before it. At gaps of 5 s the ranks so did a fifth of the work that gateways acked. Gateways were told of a backlog only when commands had overdrawn their account, which they then never did.

**The fix.** A batch may take what commands earn in its gap. Gateways also hold commands back while a backlog waits for gaps of over a second.

| Rule, on seed 0 | Longest wait with three tenths handlers, with and without `agree`, s | With only handlers and `agree`, s | Added from 43 s on, with three tenths and `agree`, % |
|---|---|---|---|
| Before | 34, and 50 to 58 on three seeds | Not run | 3.8 |
| A batch takes the whole budget of its gap | 9 and 8 | 10 | 5.2 |
| The same, unless commands are overdrawn | 14 and 8 | 30 | 4.1 |
| A batch takes the commands' share of its gap | 10 and 16 | 58 | 4.4 |
| Only telling the gateways | 14 and 26 | 22 | 3.6 |
| **Both of the last two** | 13 and 22 | 22 | 3.7 |

The first rule passed the budget. The second added over 5% in the first 35 s of two runs of five.

**What is left.** A user may be 625 ms of work ahead, and the ranks need up to 25 s to earn that. Gateways would have to ack less far ahead while batches are spaced.

**Test.** `test_an_acked_handler_waits_for_two_batches_at_most`, in `tests/simulator/test_meetings.py`, is expected to fail. The test before it holds the waits to 25 s.
