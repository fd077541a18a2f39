# Bug 721: with a setter, `edit` failed on a rank that had no patches

State: fixed

Found by a model, testing the fix of bug 700. Release cdf9a99a has it too. The handler failed with `StopIteration`.

**Cause.** A setter's arrays are wrapped by their library, which an empty list doesn't name.

**Fix.** Such a list is passed on as it is.

**Test.** `tests/rank/objects/test_drafts.py`.

**Cost.** None.
