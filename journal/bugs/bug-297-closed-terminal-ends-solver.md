# Bug 297: closing the terminal ended the solver under `livesteer run`

State: fixed

Found by a model, testing the operator's tools. The manual says that a closed terminal doesn't stop the solver. A dropped ssh sent SIGHUP, which was taken for Ctrl-C, so a solver with no handler ended unsaved.

**Fix.** Once its roles have started, `run` does nothing on SIGHUP. `demo` still ends, since it never would otherwise, and Saltmarsh saves.

**Test.** `tests/launch/test_surroundings.py` failed before, and passes now.

**Cost.** A run whose terminal has gone must be ended with SIGTERM. Release 8e7a9b2 ended it.
