# Bug 284: a static list with a `None` slot ended a run that shared any array

State: fixed

Found by a model, testing the fix of bug 80. `publish` raised `TypeError`. Asking whether a list's patches are shared took `None` for a further list, and now skips it. We read the other loops over patches, and they skip it already.

`test_a_static_list_may_have_a_free_slot` in `tests/rank/bindings/test_ordinary_styles.py` failed before.
