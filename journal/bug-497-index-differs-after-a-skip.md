# Bug 497: after a skip, a replay gives an action another `steering.index`

State: fixed

Found by a model, testing resumes and replays. Saltmarsh ran a scheduled `gauges.create`, wrote a checkpoint, and was resumed with the next command skipped.
In the replay the gauge had id 1000002, not 1000001, and the checksum differed with no warning. A later `gauges.delete` that had applied was rejected. Release 8e7a9b2's checksum differs too.

**Cause.** `Commands._has_next` passes a skipped command at the first boundary that it can. In a replay that is straight after the command before it, and in the resumed run only after the checkpoint.
An action in between reads an index that is too high.

**Fix.** The ledger passes it as before, but `steering.index` counts it only from its saved step, or once a later command has applied. Every attempt and replay knows that step, from the log or the checkpoint.

**Weighed.** Never counting a skipped command would be wrong for a schedule that a checkpoint has waiting, which the run had counted. Waiting for its step would hold new commands back.

**Cost.** Commands that an earlier release logged are counted as they were, so that its logs replay as before. They keep this bug.

**Nearby.** A resume with no steering ignored `skip`, and ran the action of a waiting schedule. It now leaves that out.

**Test.** `tests/found/test_index_after_a_skip.py`. Four of its five cases failed before, and the other is a control. The finder's script passes, with its `gauges.delete` too.
