# Bug 435: a job that had closed replaced the checkpoint of one that had since resumed

State: fixed

A model saw it twice while testing other fixes, and another reproduced it. The manual advises a checkpoint after `close()`. If the run was resumed in between, that gave no error.

**Cause.** The fix of bug 410 asked about a takeover once, as closing began, and never again.
The same test showed a second gap: only rank 0 read the run's folder. So if the old job's agents were gone, its other ranks replaced their files, closed or not.

**Fix.** Every `checkpoint()`, on every rank, looks in the node's mailbox and in the run's folder.

**Cost.** Every rank now reads one small file in a thread at each `checkpoint()` and at `close()`, and waits 0.25 s at most.

**Limits.** A rank with neither an agent nor the run's folder can't know. Nor does the library see the solver write the bytes, so a job that is frozen just after the call still writes them.

**Test.** `test_one_sign_of_a_later_attempt_is_enough_for_every_rank`, in `tests/rank/log/test_takeover.py`. Four of its six cases failed before.
