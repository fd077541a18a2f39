# Bug 122: when a rank died, one subscription hung the gateway for ever

State: fixed

Found by a model, checking a record of clients' requests. With a WebSocket subscription to a region that no node held, a
rank's death left the gateway at 100% of a core, deaf even to SIGTERM.

**Cause.** A subscription is a loop of long polls. A dead run refuses a long poll at once, and the plain query after it
was answered at once too, so the loop never yielded. Where a node had to be asked, it polled flat out.

**Fix.** A round that brings no update lasts at least 0.25 s, in the gateway and in Python clients alike. An agent's or
station's link that ends as soon as it opens is likewise dialled at most ten times a second.

**Test.** `tests/races/test_loops.py`. The script passes. The first update after a resume can come 0.25 s later.
