# Bug 367: `skipped` counted steps that never were

State: fixed

Noticed by a model, reading the clients. With steps numbered 0, 10, 20, a subscriber that missed nothing was told each time that it had skipped 9.

**Cause.** The count came from step numbers alone.

**Fix.** Each rank counts the steps that it publishes. That `ordinal` goes with its frames and answers into the reply, and `skipped` is worked out from it.
It is exact with `every=1`, or if steps are evenly spaced. Otherwise it is as if those since the last update had been.

**Rejected.** A client alone can't tell a jump of 10 from nine missed steps. Frames' serials count only the steps that were kept, and the ranks' own answers have none.

**Cost.** One more word in a frame's row, in an answer's label and in a reply, and a comparison in each `publish`. Ranks and agents must be of one release, as before.

**Test.** `tests/races/test_subscriptions.py`, in both lanes. Four of its cases failed before.
