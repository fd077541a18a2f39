# Bug 827: a BMI model was updated beyond its end

State: fixed

Found by a model, testing release cdf9a99a. With steps of 0.1 and an end of 10, it got 101 updates. An end of None gave a bare TypeError.

**Cause.** The loop updated first, and then compared a rounded sum with the end.

**Fix.** `bmi/clock.py` asks before each update whether it fits. Less than a step is left to `update_until`, and a model that lacks that stopped short, until [bug 843](bug-843-adaptive-bmi-model-ends-early.md) gave it a last update.

**Test.** `tests/bmi/test_clock.py`, which failed before.

**Cost.** A call of `get_time_step` for each update.
