# Bug 14: a wiped log, or a forgotten `--data`, silently started an empty one

State: fixed

The project's own notes admitted both, and a model that tested the operator's tools showed them. The resumed run had none of three acked
commands, and gave index 1 out again.

Only a live node, a ticket or a checkpoint could prove that a log had gone back. Between two jobs there is often none.

Each gateway now keeps a [mark](../log-marks.md) in the run's folder, outside `runs` and `--data`. A log that lacks the marked record is
refused, for SQLite and for either etcd, and no empty file is made. The message says where the log was, and which files to delete to give the commands up.

`tests/log/test_losses.py` tries a wiped log, another folder, an older copy, a longer log with another history, and an emptied etcd.
All failed without the fix.

If the run's folder goes back together with the log, nothing on disk is left to tell.
