# Bug 227: `livesteer run` passed over a job script's own trap

State: fixed

Found by a model, testing the first fix of [bug 124](bug-124-ctrl-c-kills-the-solver.md).

**Cause.** Any program that handled the signal won over the script, and MPICH handles SIGUSR1 for its own ends.

**Fix.** The outermost handlers are told, a script with a trap is one, and its foreground command is told too. [launch-ending](../launch-ending.md) has the rule, and what
it still gets wrong.

**Tests.** `tests/found/test_wrapper_scripts_with_traps.py`.

**Cost.** None.
