# Bug 232: Ctrl-C ended a solver's forked workers, which its save needed

State: fixed

Found by a model, testing the first fix of [bug 124](bug-124-ctrl-c-kills-the-solver.md).

**Cause.** Every handler was told, and forked workers inherit the solver's.

**Fix.** The outermost handlers are told, a script with a trap is one, and its foreground command is told too. [launch-ending](../launch-ending.md) has the rule, and what
it still gets wrong.

**Tests.** `tests/found/test_run_signals_once_and_keeps_output.py`.

**Cost.** None.
