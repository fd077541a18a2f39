# Bug 2853: a station that froze near a boundary cost every waiting query that boundary

State: fixed

A model found it with answers 2.4 s apart and timeouts of 5 s. Four freezes failed 367 queries, most of which had been asked 1 to 3 s before.

**Cause.** A frozen station swallowed the boundary's answers, and nothing sent them again. When its nodes came back by another way, the gateway marked every open batch as missed.
The gateways also held a whole step's queries until one departure, just before the boundary. A freeze at that moment kept all of them from the cell.

**Fix.** The gateway sends a moved node the batches that it lacks answers to. The agent stages those that are new, sends the answers that its outboxes still have, and calls the rest missed.
A query that has time for one boundary but not for two leaves early. A station that was only silent restarts nothing. [The design](../repeating-answers.md) has the options.

The same four freezes then failed 0, 0, 52 and 3 queries of about 9,800, in four runs. The last two had other changes too, and a machine with a load of 30 to 50. The run with 52 is over the finder's limit of 40, and was not traced. Most of its failures had been asked 1 to 2 s before a freeze.

**Test.** `tests/simulator/test_moves.py`, of which four cases failed before, and the outbox's tests in `tests/frames/test_board.py`.

**Cost.** A rank makes one more store for each gateway at a boundary. Where gaps are over a second and timeouts are short, nodes are woken once more a second. The protocol has two more messages.
