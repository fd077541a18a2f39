# Bug 1954: outcomes and the last step died with rank 0

State: fixed

A model found both forms in release 0.3.0. A take-over revised 3,000 outcomes and ended while its gateway was down, and 952 of them kept the parent's model time for good. If the nodes were gone too, a record lacked its last steps and listed no gap.

**Cause.** The receipts' ring holds 2,048 revisions. The others, and the run's last step, were only in rank 0's memory, and closing waits 8 s at most.

**Fix.** If no gateway takes them, rank 0 leaves them in the run's folder, as `last-word-LOG_ID`, with any checkpoint that is not yet listed. A gateway or rank 0's agent hands them to the log within 3 s, and `livesteer.open` applies them to its own copy.

| Rejected | Why |
|---|---|
| Stop applying when the ring is full | A repeated command has a saved step, which it must keep |
| Wait longer at closing | A batch system may be about to kill the job |

**What is left.** A backup or branch that is made before any role has run again lacks them.

**Test.** `tests/system/test_last_words.py`. The finder's script with 3,000 revisions passes.

**Cost.** Such a closing takes up to a second longer. Each gateway looks for the file every 3 s, in a thread.
