# Bug 270: behind a trap and GNU `time`, Ctrl-C never reached the solver

State: fixed

Found by a model, testing the fix of bug 228.

**Cause.** `time` ignores SIGQUIT while it waits, so it was taken for a background command.

**Fix.** That of [bug 269](bug-269-background-solver-killed-unsaved.md): a command that shares its script's input is in the foreground, as is one whose children hear the keyboard's signals.

**Test.** `test_ctrl_c_reaches_a_timed_solver_behind_a_trap`, in `tests/found/test_scripts_that_clean_up_or_use_ampersand.py`.

**Cost.** None.
