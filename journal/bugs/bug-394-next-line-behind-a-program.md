# Bug 394: after SIGTERM, a script's next line ran under dash, `time` or `flock`

State: fixed. Scripts now go outside `livesteer run`: see [the rule](../launch-signals.md). The rest of this page is about the earlier design.

Found by a model, trying to break the launcher's fixes. A late change to the fix of bug 271 had caused it.

**Cause.** That change left a script running if a program had started it, or if dash would have skipped its trap on EXIT.

**Fix.** It is undone, with its two tests. A next line such as `rm checkpoint` is worse than either trouble.

**Cost.** dash skips a trap on EXIT, as it does under any SIGTERM, and the finder's case for dash no longer expects it. A driver saw its script die of the signal, which became bug 425.

**dash's trap can't be had too.** dash runs it only if it exits by itself, and nothing outside can make it skip the lines between. It does the same under a scheduler or in a terminal.
`trap exit TERM` in the script gives both. `test_a_trap_on_exit_runs_in_place_of_the_next_line` in `tests/found/test_scripts_and_solvers_take_turns.py` is expected to fail for dash.

**Test.** `test_the_next_line_never_starts` in `tests/found/test_scripts_under_the_launcher.py`, which its finder saw fail.
