# Bug 749: in a what-if, an alarm acted late, never, or with no cause

State: fixed

A model found it, testing release cdf9a99a.

**How.** An alarm fired at step 77 and acted at 291. In a worse what-if it fired and never acted. If only its cause was skipped, its action was repeated. A person's command that was sent at step 20 applied at 303.

**Cause.** A firing is a result, and was logged and repeated as an input. New entries wait behind all that are left to repeat.

**Fix.** See [alarms in a branch](../alarms-in-a-branch.md). A model that tested this found that a schedule for a model time was still acked, and rejected much later. It is now refused too.

**Test.** `tests/past/test_what_ifs.py`, and `tests/past/test_days.py`.

**Cost.** Format 5. A branch refuses commands while it is over 32 steps behind. After a resume, a batch of commands takes a rank about 0.7 µs more, by `timeit`.
