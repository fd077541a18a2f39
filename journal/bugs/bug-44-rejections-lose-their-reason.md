# Bug 44: beyond 32 rejections at a step, a false reason was saved

State: fixed

Found by a model, testing commands. 18 of 50 said that a handler had raised.

**Cause.** A rank had 32 slots for texts, and a lost text was taken for a handler's.

**Fix.** Texts now lie end to end in a ring of 256 KiB. That holds a whole backlog of 4,096 short reasons, or 1,000 of the longest. Beyond
that a rejection says that its reason was lost.

**Test.** `tests/frames/test_receipt_rings.py`. It failed before the fix and passes with it, and so does the finder's script on real
processes.

**Cost.** 248 KiB more shared memory for each rank. A slot for every receipt would have taken 1.5 MiB.
