# Bug 388: a list's unused slot of another dtype made its field fail

State: fixed

Found by a model, trying to break the fix of bug 351, which caused it. The solver freed a slot with `np.empty(0)`.

**Fix.** When a bound list is used, only the patches that the layout names are checked.

**Test.** `tests/rank/bindings/test_ordinary_styles.py`, which its finder saw fail.
