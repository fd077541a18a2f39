# Bug 719: a handler's error ends the job if another rank is only slow

State: fixed

Found by a model, testing release cdf9a99a. A handler raised on one rank, and took 65 s on another. The job ended, though nobody was in a collective.

**Cause.** The rank that has raised waits 60 s for the others. From there, one that is slow or frozen looks just like one in a collective of the solver's own.

**Why no rule serves both.** Take two solvers whose handler raises on rank 0, and on rank 1 waits for a message. In the first, rank 0 was to send it. In the second it comes from outside the job, after some time T.
Until T, the two have made the same calls, used the same CPU and have the same stacks, on both ranks. So a rule that ever ends the first also ends the second, for a T that is longer than it waits. A rule that never does leaves the first hung for good, by one client's command.
A longer limit only moves T. The message names the cure, and a `check` avoids both.

**Fix.** Since no rule serves both, the rank no longer chooses. After 60 s it puts the error and the cure in the status and its own log, and goes on waiting. The problem ends when the others come.

**Test.** Both cases of `tests/rank/collectives/test_failures.py` failed before. The tests that required the job's end are now expected to fail.

**Cost.** A job whose other ranks do wait in a collective now hangs until its owner or the scheduler ends it. `livesteer status` exits with 3 meanwhile. `livesteer tend` doesn't end a stalled run.

**A later fix.** The message said to resume with `skip`, which a resume refuses. It now gives the take-over that leaves the command out. The same two tests failed before.
