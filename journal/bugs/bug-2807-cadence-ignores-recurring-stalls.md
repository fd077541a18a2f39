# Bug 2807: the cadence ignored stalls that kept lengthening the steps

State: fixed

A model found it when a change to agents' wakes turned `test_stalls_that_keep_coming_are_held_to_the_budget` from a pass into 5.1%. The test had been passing by its seed.

**Cause.** During rests, the cadence clipped the shared cost to twice its mean, and counted the rest nowhere. So it fell to two steps between stalls, and stayed there at about 5%.

**Fix.** That clip is gone. The sensor now leaves out stalls that no step has waited for, and the controller those that come alone.

| Rule | Added on eight seeds, % | Over 5% |
|---|---|---|
| Before | 4.86 to 5.27 | 2 |
| Don't shorten at once while the account is overdrawn | 4.86 to 5.12 | 2 |
| Don't shorten at all while it owes | 4.86 to 5.10 | 2 |
| Count the clipped part as other work | 4.72 to 5.08 | 2 |
| **No clip** | **4.56 to 4.86** | 0 |

The third rule passes the test's own seed, and mends nothing.

**Test.** That one, in `tests/simulator/test_budget.py`.

**Cost.** At short steps, such stalls keep the cadence longer.
