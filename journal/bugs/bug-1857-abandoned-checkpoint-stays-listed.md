# Bug 1857: Branches picked a checkpoint of an abandoned attempt

State: fixed

A model found it after a resume from an older checkpoint. The branch could not start, and `save().wait()` returned before its checkpoint was written.

**Cause.** The list of checkpoints, and the wait for one, went by steps alone.

**Fix.** An earlier attempt's checkpoint leaves the list once a command that it lacks has applied by its step. A save waits for a checkpoint that holds the save itself. Unlisting all later checkpoints at each resume would be simpler, but a start by mistake would then hide good ones.

**Test.** `tests/log/test_others_checkpoints.py` has commands before, at and after a checkpoint's step, on each kind of store. It failed before.

**Cost.** None.
