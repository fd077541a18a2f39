# Bug 1208: `orders()` times out if only a gateway is up

State: open

A model found it on real processes. Release cdf9a99a has it too.

**How.** After the job, a gateway was started alone. `alarms()` and `series()` answered, and `orders()` timed out.

**Cause.** `listings.orders` waits until it knows that no rank is left, which only the stations can tell it.

**Fix.** None has been tried. Start the stations too.

**Test.** `tests/past/test_lone_gateway.py` is a strict expected failure.
