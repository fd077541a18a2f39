# Bug 521: after a handler has replaced a steady field's array, each later command reads both arrays

State: fixed

[A rule](../bindings-are-functions.md) has replaced the guess, and `tests/rank/bindings/test_binding.py` holds the case. What follows is from before that.

Found by a model, testing the fixes for handlers' arrays. A solver fetches a bed of 128 MB at every step of 20 ms, and one handler assigns `base + 1`.
After that a write to one gauge took 41 ms, up from 1 ms. Eight a second added over 50% to step time, and the budget held none back. Release 8e7a9b2 added 3%.

**Cause.** A `Rival` of two arrays that never change is never decided. A command calls `interrupt`, so the next boundary digests both again.

**Weighed, and not built.** Ending the watch after a few readings would cap the cost, but a solver that rests and then goes on in its old array would get stale replies with no error.

**Test.** `test_later_commands_cost_no_more` in `tests/found/test_after_a_handlers_new_array.py` is expected to fail.
