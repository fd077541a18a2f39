# Bug 796: a restored log accepted a checkpoint of another history

State: fixed

Found by a model, testing release cdf9a99a. After two restores, an add was `applied` by the log, and absent from the state.

**Cause.** A restored log takes the word of a checkpoint that is ahead of it.

**Fix.** A checkpoint has a *lineage*: its branch, and the epoch in which each of its commands was logged. One that is ahead of the log must be of its branch, and agree with it about the epoch of the log's last command. An epoch's log only grows, so all earlier commands then agree too.
Nor are another branch's skips taken over.

The first fix noted the attempts of the folder's other logs. That missed a new folder and [refused sound checkpoints](bug-806-sound-checkpoint-called-a-rival.md), and is deleted.

**Test.** The first in `tests/system/test_other_history.py`, and `tests/log/test_lineage.py`.

**Cost.** A few bytes in a checkpoint for each restore, in format 5. Earlier releases' checkpoints have no lineage, so their word is still taken.
