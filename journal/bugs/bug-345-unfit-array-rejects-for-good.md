# Bug 345: one start with a read-only array rejected a confirmed write for good

State: fixed

Found by a model, trying to break the fix of bug 323. The solver mapped its bed from a file, and the next, right start no longer got the command.

**Cause.** That fix listed what a start may lack. Any other refusal by the library was saved, and rejections are final.

**Fix.** Only a solver's own check may reject a command that has run. If the library does, for whatever reason, the attempt raises and saves nothing.

**Test.** `tests/rank/log/test_repeats.py`, which its finder saw fail.
