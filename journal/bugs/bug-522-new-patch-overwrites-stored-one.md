# Bug 522: a handler's list with some new patches overwrites the stored ones

State: fixed

[A rule](../bindings-are-functions.md) has replaced the guess, and `tests/rank/bindings/test_binding.py` holds the case. What follows is from before that.

Found by a model, testing the fix of [bug 464](bug-464-stored-array-never-arrives.md), which caused it. A command with no effect assigns `[base[0] + by, base[1]]`, and the solver fetches the field after `publish`.
A second such command gives 31 in the solver and in replies, where release 8e7a9b2 gives 21.

**Cause.** Kept patches no longer show that the solver has the list, so the new patch is copied into `base[0]`. It is what is left of [bug 459](bug-459-resume-forgets-fetches.md), which had spared such lists.

**Test.** `test_a_handler_may_build_twice_on_one_stored_patch` in `tests/found/test_after_a_handlers_new_array.py` is expected to fail.
