# Bug 2850: stations hung up on a gateway that had only stalled

State: fixed

A model found it on 240 machines, where each gateway lost all eight stations two to four times in 20 s.

**Cause.** A child closed its link after 0.7 s of silence, whether or not it had another to take. A station has only one address for each gateway, so it gained nothing, and it lost every answer that was on its way.
A gateway also judged a station by the link's first connection alone, though large answers go on the four others.

**Fix.** A silent parent counts as lost at once, for the status and for telling agents to move. Its link is kept until another has been answered, or for five silences. Any of a link's connections shows that the child lives.

**What failed.** Dialling the same parent again is still needed, since one connection can be stuck. But on one machine a greeting needs no handshake, so it waited in the stalled gateway's socket and then replaced the good link.
A greeting now says that its sender still has a link, and a parent that hears that link turns it away.

**Test.** Four cases of `tests/simulator/test_busy_roles.py` failed before: gateways that stall by turns, for two lengths, a lone station that stalls, and a gateway that stays silent. The rule about several connections has no test, since the simulator has none.

**Cost.** A station queues its reports for a frozen gateway for 3.5 s in place of 0.7. If only the way down of one connection is stuck, it is replaced that much later.
