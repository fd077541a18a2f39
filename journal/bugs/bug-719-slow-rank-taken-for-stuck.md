# Bug 719: a handler's error ends the job if another rank is only slow

State: open

Found by a model, testing release cdf9a99a. A handler raised on one rank, and took 65 s on another. The job ended, though nobody was in a collective.

**Cause.** The rank that has raised waits 60 s for the others. From there, one that is slow or frozen looks just like one in a collective of the solver's own.

**Not fixed.** Without the timer, the other case hangs for good. Telling them apart needs a word from inside the other rank's handler, where the library has no control, and a busy wait in MPI looks like work from outside. Nothing was built.

**Test.** An expected failure in `tests/rank/log/test_history.py`.
