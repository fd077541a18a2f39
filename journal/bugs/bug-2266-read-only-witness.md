# Bug 2266: a read-only state folder could not be overruled

State: fixed

A model mounted the state folder read-only, and adopted an older copy. `adopt` succeeded, and the gateway went on refusing commands.

**Cause.** `adopt` could not remove [the witness's](../witness.md) marks, and gateways heeded them all the same.

**Fix.** Marks in a folder that can't be written are passed over.

**Test.** One of `tests/launch/test_successions.py` failed before. It mocks the mount.

**Cost.** A machine that can only read the state folder doesn't notice that a log has gone back. It still heeds revocations.
