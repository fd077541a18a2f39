# Bug 963: a parameter that differed between ranks for a second made its whole series unreadable

State: fixed

A model found it, testing the fix of [bug 833](bug-833-unlike-parameters-shown-as-one.md), which caused it.

**Cause.** Words stood in for the number, so those steps had one column fewer.

**Fix.** NaN stands in. The status says why.

**Test.** `tests/rank/objects/test_likeness.py`.

**Cost.** None.
