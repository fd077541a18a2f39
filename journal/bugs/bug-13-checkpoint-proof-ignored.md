# Bug 13: a checkpoint proved a rollback, and the gateway carried on

State: fixed

A model that tested the operator's tools found it. A checkpoint held three commands and the log one. The gateway blamed the checkpoint and
advised another. That worked, and index 2 was given out again.

The check of a resume refused the checkpoint, and nothing told the part that distrusts the log.

A checkpoint of this run that is ahead of the log now counts as proof, as a node or a ticket does. The gateway refuses commands and
resumes until it is started again. [Marks](../log-marks.md) usually refuse such a log sooner; this guards one whose marks went back with it.

A checkpoint with other commands at indices that the log has is still only refused. The log has forked by then, and no copy can mend it.

`tests/races/test_attempts.py` failed without the fix and passes with it.
