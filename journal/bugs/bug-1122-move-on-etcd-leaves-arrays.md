# Bug 1122: a move on an existing etcd left the arrays and records behind in silence

State: fixed

Found by a model, testing the fixes of bugs 780 to 808 as an operator. The gateway had `--data`. The status had no problem, and the resume failed.

**Cause.** Only a SQLite log shows that its data folder is lacking.

**Fix.** The status counts the logged arrays that no gateway has. `init` and `replace` say to copy the data folder. They can't refuse, since it is on other machines and may be copied afterwards. Nothing is deleted from it, and records that are not copied are gaps.

**Test.** The last in `tests/bulk/test_blob_store.py`.

**Cost.** None.
