# Bug 307: a command that had failed under 8e7a9b2, on its read-only array, applied in a replay

State: fixed

Found by a model, testing upgrades. The fix of bug 186 had caused it.

**Cause.** Large arrays had become writable for every command, old ones included.

**Fix.** A command of an earlier format whose saved outcome is `failed` gets them read-only.

**Test.** `test_a_command_with_an_array_replays_as_it_ran`, in `tests/upgrades/test_format_2.py`. Its finder saw it fail, and it passes now.
