# Bug 1606: partial replies silenced a gateway, so that its stations dropped it

State: fixed

A model found it on 240 machines, where each gateway lost all eight stations two to four times in 20 s, and then showed it with 80 local nodes.

**Cause.** Each partial reply described every missing node anew, which took 15.6 ms for 240. One sweep ended all overdue queries, so 45 of them outlasted the 0.7 s of silence. Clients then asked again.

**Fix.** A gap is made once for each state of the roster. A sweep that has ended queries for 20 ms of CPU time lets the loop turn, and goes on at once.

**What failed, and what is left.** The first try left the rest to the next sweep, 20 ms later. That halves the rate, and the last replies missed their clients' deadlines. Each reply still walks the roster, and other work that grows with nodes times requests has not been looked for.

**Test.** Two tests in `tests/simulator/test_long_gaps.py`. Forty replies made 40 gaps in one turn before.

**Cost.** None.
