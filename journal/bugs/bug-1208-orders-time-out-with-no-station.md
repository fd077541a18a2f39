# Bug 1208: `orders()` timed out if only a gateway was up

State: fixed

A model found it on real processes. Release cdf9a99a has it too.

**How.** After the job, a gateway was started alone. `alarms()` and `series()` answered, and `orders()` timed out. So did reading a forgotten track by its name.

**Cause.** Both waited to know that no rank was left. With no station to say so, that took 21 s from the gateway's start.

**Fix.** A gateway that has heard no rank in its first 4.2 s reads them from the store.

**Test.** `tests/past/test_lone_gateway.py`.

**Cost.** None.
