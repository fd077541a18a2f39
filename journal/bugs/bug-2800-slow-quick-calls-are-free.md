# Bug 2800: a quick call that took over a millisecond was charged 50 µs

State: fixed

A model found it [by review](../review-one-account.md#loads-that-pass-5). Another met it in a resumed run whose every step read 40,000 commands: steps of 21 ms took 36 to 41, and the status said 2%.
In the simulator, 1.5 ms of upkeep in each step of 250 ms read 0.00% for 0.6.

**Cause.** Quick calls were timed by the wall clock alone. A slow one was assumed to have lost its core.

**Fix.** `sums_now` also reads the thread's CPU clock, unless it has done so in the last 100 µs. A quick call is charged its wall time less the thread's absence. That also ends the opposite error, in which a call under 1 ms was charged for time in which an agent had its core.

**What is left.** A call that Python begins with `clock.now_s()` has no reading at its start. All absence since the last reading then comes off, if it is slow. So on a shared core, slow work at the very start of `apply` or `publish` can still read low. `end_step` has a reading there.

**Wrong guess.** The first form took the absence off slow calls only. The two errors had partly cancelled, so the status then read 0.1 points higher on a slow node.

**Test.** `test_a_slow_quick_call_is_charged_for_its_work_and_not_for_its_absence`, in `tests/budget/test_sensor.py`, fails with the old rule.

**Cost.** About three more system calls in a step, each under a microsecond on the speed rig. They were not timed apart.
