# Bug 193: after the upgrade from 61162b4, the repeat of a logged command was refused for good

State: fixed

Found by a model, testing upgrades. A client sent a command again, with its number, and was told that it had used that number for another
command, though the command had applied.

**Cause.** The log keeps a digest of each request. In 8e7a9b2 one upload or none became a list of uploads, which changed every digest.

**Fix.** When the digests differ, the log also tries the one that format 1 would have had. Going back to the old digest would have broken format 2's logs instead.

**Test.** `test_a_repeat_after_the_upgrade_gets_the_first_answer`, in `tests/upgrades/test_format_1.py`, which runs the earlier release.
Its finder saw it fail, and it passes with the fix.
