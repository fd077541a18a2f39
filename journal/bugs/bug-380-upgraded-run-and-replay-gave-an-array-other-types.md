# Bug 380: after the upgrade, a run and its replay gave an array parameter different types

State: fixed

Found by a model, testing the library inside solvers. The fixes of bugs 78 and 279 caused it.

**Cause.** An array with no default is converted to a type that the solver has chosen. A replay from the start sees the solver choose it.
A checkpoint of an earlier release doesn't say who chose, so the run that resumed from it converted nothing.

**Fix.** The log notes that an earlier release began the run, and tells each attempt and replay. In such a run those arrays arrive as sent, as they always had.

Taking every array in an old checkpoint for the solver's choice was the other way. It was not tried, since it would bring back bug 279: a client's uint8 mask would fix the type.

**Test.** `test_the_replay_ends_as_the_run_did`, in `tests/upgrades/test_format_2.py`. Its finder saw it fail, and it passes now.

**Cost.** One flag in the log's snapshots. An upgraded run keeps a dtype only where the parameter has a default.
