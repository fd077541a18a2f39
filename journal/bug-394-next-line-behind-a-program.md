# Bug 394: after SIGTERM, a script's next line ran under dash, `time` or `flock`

State: fixed

Found by a model, trying to break the launcher's fixes. A late change to the fix of bug 271 had caused it.

**Cause.** That change left a script running if a program had started it, or if dash would have skipped its trap on EXIT.

**Fix.** It is undone, with its two tests. A next line such as `rm checkpoint` is worse than either trouble.

**Cost.** dash skips a trap on EXIT, as it does under any SIGTERM, and the finder's case for dash no longer expects it. A driver saw its script die of the signal, which became bug 425.

**Test.** `test_the_next_line_never_starts` in `tests/found/test_scripts_under_the_launcher.py`, which its finder saw fail.
