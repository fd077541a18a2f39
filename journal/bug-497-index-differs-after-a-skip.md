# Bug 497: after a skip, a replay gives an action another `steering.index`

State: not reached

Found by a model, testing resumes and replays. Saltmarsh ran a scheduled `gauges.create`, wrote a checkpoint, and was resumed with the next command skipped.
In the replay the gauge had id 1000002, not 1000001, and the checksum differed with no warning. A later `gauges.delete` that had applied was rejected. Release 8e7a9b2's checksum differs too.

**Cause.** `Commands._has_next` passes a skipped command at the first boundary that it can. In a replay that is straight after the command before it, and in the resumed run only after the checkpoint.
An action in between reads an index that is too high.

**Test.** `tests/found/test_index_after_a_skip.py`, which is expected to fail.
