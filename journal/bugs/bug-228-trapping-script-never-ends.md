# Bug 228: behind a script that traps SIGTERM, a solver with no handler never ended

State: fixed

Found by a model, testing the first fix of [bug 124](bug-124-ctrl-c-kills-the-solver.md).

**Cause.** Only the script was told, and a shell runs its trap after its foreground command.

**Fix.** The outermost handlers are told, a script with a trap is one, and its foreground command is told too. [launch-ending](../launch-ending.md) has the rule, and what
it still gets wrong.

**Tests.** `tests/found/test_wrapper_scripts_with_traps.py`.

**Cost.** None.
