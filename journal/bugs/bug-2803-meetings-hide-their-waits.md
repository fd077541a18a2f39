# Bug 2803: the waits at a meeting were not charged if steering itself had made a rank late

State: fixed

A model found it in the simulator, with [hosts that stall by turns](../stalls-at-scale.md) and one handler a second. Steering added 3.9%, and the status said 1.5.

**Cause.** A batch's first meeting is charged by the rank that waited longest, less the solver's own work before it. That work was taken to be all the time since the reduction. So the library's calls came off too, with any stall in them, although the meeting had made every rank wait for those.

**Fix.** Only the time between the library's calls comes off. The same run reads 3.9% for 4.0.

**Not checked.** With three calls and reductions of 20 ms, [four commands a second added 9% at a status of 4](../cadence.md). This may be a part of that. The run was not repeated, since the machine was too busy to resolve it.

**Test.** `tests/simulator/test_stalls.py`. Its load read 2.0% for 3.3 without this fix.

**Cost.** The status is higher where handlers meet on busy hosts, so their batches are gathered sooner.
