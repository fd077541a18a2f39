# Bug 73: a scatter was silently clipped after a resume with a narrower range

State: fixed

Found by a model, reading the project's own records, and shown by another testing commands. A logged scatter of 50 wrote 10, while a logged
`set` of 50 wrote 50.

**Cause.** Ranks clipped scatters, in case an upload had not been checked. Gateways of both releases check every one.

**Fix.** The clipping is deleted, so a scatter is repeated as it was acked.

**Test.** `test_a_logged_scatter_is_written_as_it_was_whatever_the_fields_range_is_now`, in `tests/rank/log/test_endings.py`. It failed
before the fix and passes with it, and so does the finder's script on real processes.
