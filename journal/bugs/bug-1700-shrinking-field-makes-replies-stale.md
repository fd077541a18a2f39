# Bug 1700: a reply named a new step, and held values up to 11 steps old

State: fixed

A model found it with one client that only read. When another field, which nobody read, shrank to 16 KiB or less on some rank, about 60 of 555 replies were wrong, with nothing missing.

**Cause.** `Showing._read` added the number of fields that it had read to the number that it was to leave out, and stopped if that made all. A field that had shrunk was in both lists. So the field that was being read was skipped, and the frame kept its reference from the last whole copy.

**Fix.** It counts the union.

**Test.** `test_a_field_that_is_read_stays_fresh_when_an_unread_one_shrinks`, in `tests/frames/test_unread_fields.py`, failed before.

**Cost.** One small set for each object in a frame.
