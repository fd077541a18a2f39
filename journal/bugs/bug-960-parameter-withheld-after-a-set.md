# Bug 960: a parameter that a client had set alike on all ranks was still withheld

State: fixed

A model found it, testing the fix of [bug 833](bug-833-unlike-parameters-shown-as-one.md), which caused it. That lasted for 7 steps, for a whole pause, and once for 58 s.

**Cause.** Only the ranks' next comparison ended it.

**Fix.** A value that a command has assigned is shown, until the solver assigns it again. One that the solver mends itself still waits for the comparison, as the status does.

**Test.** `test_a_command_that_sets_one_shows_at_once_until_the_solver_assigns_it_again`, in `tests/rank/objects/test_likeness.py`.

**Cost.** One lookup for each assignment.
