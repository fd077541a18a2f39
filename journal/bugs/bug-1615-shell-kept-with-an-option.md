# Bug 1615: `livesteer kept` failed for any option after its name

State: fixed

A model ran the example in that command's own help.

**Cause.** The shell marks where its own options stood among the words, and `kept` took such a mark for the view.

**Fix.** The view is the first word that was typed.

**Test.** `tests/cli/test_kept.py`.

**Cost.** None.
