# Bug 802: commands are lost with a lone log's disk, or by restoring an older backup

State: shown to be impossible

Listed by a model, reading release cdf9a99a. The project's own notes admitted both.

**Cause.** After the only disk is lost, nothing holds the commands that its last backup lacks. No program can bring them back.

**Fix.** While the old log can be read, [commands that have yet to apply are kept](bug-809-move-drops-commands-acked-after-the-backup.md). Once it is gone there is none but a second disk, which etcd gives. The loss is said: marks refuse a short log, and `init` names the commands ([bug 785](bug-785-second-restore-names-nothing.md)), and [goes on only by the operator's word](../restores-lose-nothing-unasked.md). A folder that goes back whole, with its log and marks, is the same as one that never went on, until a checkpoint or a client shows otherwise.

**Test.** `tests/log/test_losses.py`, whose last is expected to fail, and `tests/launch/test_moving.py`.

**Cost.** None.
