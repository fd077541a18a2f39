# Bug 79: `empty` from worker threads ended the run

State: fixed

Found by a model, testing with solvers of its own. Four threads that each borrowed an array got `ValueError: list.remove(x)` at
the first step.

The pool lets go of the interpreter's lock while it allocates pages, so two threads chose one buffer. The publisher now holds a
lock whenever it uses the pool.

`test_threads_may_borrow_and_release_at_once` in `tests/rank/bindings/test_own_memory.py` shows it, and the tester's script passes. Our
first test failed on the old code only in one run of two, so it now sleeps inside the allocation.
