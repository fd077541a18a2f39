# Bug 70: A forked child shared the solver's arrays

State: fixed

Found by a model, testing with solvers of its own. A child's writes reached the parent in two cases: after the `Steering` object
had been collected, and after a C solver's own `fork()`.

The copies for the child were made by Python's fork hooks, through a weak set of pools. They are now made by `pthread_atfork`
hooks in `native/forks.c`, from a table of lent memory that the pool keeps. A pool that is closed or collected maps its lent
arrays as private, so they need no hook. A child made by `vfork` or a raw `clone` runs no hooks, and shares all memory or none by
its own flags.

The last two tests of `tests/rank/bindings/test_own_memory.py` failed before and pass now, as do both scripts. A C solver's `fork` now
copies its lent arrays first.
