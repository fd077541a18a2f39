# Bug 1607: agents left stations that were no worse than others

State: fixed

A model found it on 240 machines with no fault, where agents left a "slow" station 255 times in 150 s, and then showed it with 32 local nodes on capped links.

**Cause.** A lag of 40 ms counted as slow, whatever a step takes. A cell's burst of answers at a boundary looks like that, and a move makes the queries under way wait for another step.

**Fix.** While the ranks answer, a lag is slow only above a quarter of a step. Agents that answer from frames keep the 40 ms, since their moves cost little.

**What failed, and what is left.** The test's first delay, 50 ms each way, gave lags of 0.18 to 0.27 s, which is the threshold itself. It now gives 0.1 s, and still fails without the fix. A move still loses the last boundary's answers.

**Test.** Two tests of agents in `tests/simulator/test_long_gaps.py`.

**Cost.** At steps of 1 s, a station that adds up to 250 ms keeps its agents.
