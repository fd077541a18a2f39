# Bug 719: a handler's error ends the job if another rank is only slow

State: shown to be impossible

Found by a model, testing release cdf9a99a. A handler raised on one rank, and took 65 s on another. The job ended, though nobody was in a collective.

**Cause.** The rank that has raised waits 60 s for the others. From there, one that is slow or frozen looks just like one in a collective of the solver's own.

**Why no rule serves both.** Take two solvers whose handler raises on rank 0, and on rank 1 waits for a message. In the first, rank 0 was to send it. In the second it comes from outside the job, after some time T.
Until T, the two have made the same calls, used the same CPU and have the same stacks, on both ranks. So a rule that ever ends the first also ends the second, for a T that is longer than it waits. A rule that never does leaves the first hung for good, by one client's command.
A longer limit only moves T. The message names the cure, and a `check` avoids both.

**Test.** An expected failure in `tests/rank/log/test_history.py`.
