# Bug 241: two clients got each other's values of derived fields

State: fixed

Found by a model, trying to break the move of slow queries to threads. A derived field's function that kept a work array gave wrong values in whole replies.

**Cause.** An agent called such functions from four threads and its event loop at once. The manual asks only that they be elementwise.

**Fix.** A process makes one call at a time, of any such function, since two may share an array. The result is copied before the next call, since it may be that array. The event
loop must not wait behind a slow call, or the node would lose its link, so after 10 ms it gives the batch up and that is asked again in a thread.

**Tests.** `tests/views/test_derived_threads.py` failed before and passes now. `tests/views/test_derived_threads.py` shows the turns, the copy and the loop's giving up without relying on timing.

**Cost.** One more copy of each derived block, which was not timed. A function that never returns holds up all derived fields on its node.
