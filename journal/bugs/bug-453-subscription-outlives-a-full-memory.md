# Bug 453: subscriptions never ended if shared memory was full at the last step

State: fixed

Found by a model, checking a record of clients' requests under faults.

**Cause.** A reply is marked `ended` if it is of the run's last frame. Ranks named the last frame that they had tried to keep, even if none had had room for it, so no reply ever was.

**Fix.** Closing's last reduction now finds the newest frame that any rank kept, and the run ends with that. The reply names its own, earlier step.

**Test.** `tests/client/test_watching.py`, which failed before. It has one rank; with several, of which only some lack room, the last frame is the same as before.
