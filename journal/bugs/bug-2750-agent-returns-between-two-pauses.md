# Bug 2750: an agent went back to a station that kept pausing

State: fixed

A model found it, when [rarer beats](../idle-agent.md) shifted the simulator's draws. With the earlier beats, three of four seeds showed it too. No answer was wrong, but each move repeats queries.

**Cause.** A station was stopped for 450 ms of each 500. An agent left it for a silence, and tried it again half a second later. If that dial fell between two pauses, the answer was prompt and named no lag, since a lag takes three spans to show. The agent went back, and left again 3 s later.

**Fix.** For 0.7 s after a pause, a station gives its length as the lag in its answer to an agent's greeting.

**What failed.** At first it admitted any pause. After one long freeze its agents then came back a try later, and their moves put off the health check's word of another, dead agent. So it admits only pauses that are shorter than a silence.

**Test.** `test_a_slow_part_is_named_left_and_returned_to[station1-cells-pauses-]`, in `tests/simulator/test_slow_parts.py`, failed without it.

**Cost.** After a short pause, an agent may come home one try later.
