# Bug 250: an export replaced a fuller export of another run

State: fixed

A model found it, testing exports. It exported three commands, started again without `--resume`, and exported to the same name. The file then held none.

The earlier file's last record was looked for in the log only if both were of one run. It now always is, so another run's export is replaced only if it is empty.

`tests/log/test_operating_copies.py` failed before. Cost: a script that exports each new run to one name must delete the old file first.
