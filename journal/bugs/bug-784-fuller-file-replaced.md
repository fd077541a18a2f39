# Bug 784: a branch's backup, an export or a slow backup replaced a fuller file

State: fixed

Found by a model, testing release cdf9a99a. Each exited with 0. One file shrank from 2,113,536 bytes to 7,168, and another from 15 records to 8.

**Cause.** Only the last record was compared, and only at the start.

**Fix.** The comparison covers the run, the records and the list of tables, and arrays are carried over. The swap is made under a lock, and only if the file is still the one that was compared.

**Test.** The first three in `tests/log/test_export_target.py`.

**Cost.** On a file system with no locks, the instant between the last look and the rename is unguarded.
