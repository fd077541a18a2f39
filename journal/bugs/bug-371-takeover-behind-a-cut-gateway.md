# Bug 371: a gateway that was cut off from the stations let a second job take a live run over

State: fixed

Found by a model, checking clients' records under faults. The first job was being steered through the other two gateways.

**Cause.** Rank 0 asked one gateway, and that took hearing nobody for the last attempt's death.

**Fix.** With several gateways, each is first asked to decide only if it hears that attempt. One that hears nobody decides only once all have been tried.

**Cost.** A resume after a crash takes one more request for each gateway, and 2 s for each that is frozen.

**Test.** `tests/rank/log/test_takeover.py`, which its finder saw fail.
