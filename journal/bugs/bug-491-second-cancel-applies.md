# Bug 491: after a resume from the very step of a cancel, a second cancel was `applied`

State: fixed

Found by a model, checking clients' records. The history then gave the action the later step. Release 8e7a9b2 doesn't have it.

**Cause.** A cancel also succeeds if the log has the action as cancelled, since a resumed attempt may have passed over it before the cancel is repeated. A resume is given the actions of its checkpoint's step too, though the checkpoint may hold their cancels.

**Fix.** An action of that step doesn't count if the checkpoint has applied its schedule and no longer holds it.

**Test.** `tests/rank/commands/test_schedules.py`, whose case for that step failed before.
