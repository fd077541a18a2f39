# Bug 1600: a host's stalls became a user's debt, which refused their gather

State: fixed

A model found it by adding a stall of 30 ms to one rank's answers at every second step. The user came to owe 160 to 191 s, and a gather got 0 bytes. That is enough to explain the full-size gather that delivered nothing, though it is not proved to have acted there.

**Cause.** A query's cost is the greatest of any rank's. `Scheduler.done` billed any reading over 20 ms as expensive work, even for a kind that weighs 0.07 ms, and so too any small excess once the ledger was overdrawn. Expensive work is repaid at as little as 0.19% of the run's time. Agents also timed a gather's pin by the wall clock, so a stuttering host made the pin expensive, and it then waited for the debt.

**Fix.** Where a query's plan foresees its cost, an expensive reading of a cheap kind is charged only as far as it has raised that kind's weight. The weight believes a leap only if another was recent, so a kind that really is expensive is charged by its sixth call. Agents time their services by the thread's CPU clock.

**What failed, and what is left.** The first try used `not job.opaque` in place of a new flag. Commands share the scheduler, and are never opaque, so it broke four tests of storms and one of bursts: a command's guess foresees nothing. [Bug 2802](bug-2802-stalls-become-a-kinds-weight.md) has since replaced the rule for weights.

**Test.** `tests/budget/test_stalls.py`. Without the fix, one stall held a user back for 38 to 106 s.

**Cost.** A built-in query whose kind has really grown expensive goes up to five times at too low a price.
