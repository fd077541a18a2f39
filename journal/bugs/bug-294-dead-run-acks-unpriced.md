# Bug 294: commands sent to a dead run were acked whatever they cost

State: fixed

Found by a model, testing deployments. A loop of 5 s between a crash and the resume added 44% to step time for a minute, and shut out everybody's commands.

**Cause.** An earlier fix let a dead run ack everything, since nothing can be timed there. The ranks then applied one to a step, whatever the debt.

**Fix.** A dead run acks 5 s of income, at the prices that it knows. Untimed commands count as cheap, so a few hundred still get in, and
[handlers wait for a debt](bug-266-cheap-call-prices-dear-burst.md).

**Test.** `tests/budget/test_resumes.py`, which was expected to fail, passes.

**Cost.** Beyond that, commands get `Overloaded` until the resume.
