# Bug 2224: an `on_access` that refilled only some cells undid writes

State: fixed

A model found it with a hook that downloads only the wet cells. Five additions to the whole field were `applied`, and none reached the solver. Release 0.3.0 kept all five. The fix of [bug 1701](bug-1701-write-after-a-regrid-lands-on-another-patch.md) caused it.

**Cause.** The guard of [bug 1631](bug-1631-hook-undoes-a-handlers-edit.md) took a write for undone only if all of its cells were. And one write that outlasted the hook, as in dry cells, ended the watch on that field for good.

**Fix.** A write is undone if the hook changes any of its cells, and gives all of those their former values. No write shows the hook to be harmless, so each is watched. That removes the rule of [bug 2220](bug-2220-on-access-undoes-other-changes.md) about which writes may show it. The hook is no longer called between plain writes for the watch's sake, but only before a set of parameters, which may choose another array.

**Test.** All three cases of `test_a_hook_that_refills_only_some_cells_undoes_no_write`, in `tests/rank/boundary/test_refills.py`, failed before.

**Cost.** With an `on_access`, each write's cells are copied, and are copied and compared again if the hook then runs. A field's first write alone used to pay that. These are CPU times for each write of a batch of 50, and each is the best of five on a busy machine. One write to a million cells, alone in its step, took 27 ms with the watch, and was not timed without it.

| Cells written | Before, ms | After, ms |
|---|---|---|
| 25 | 0.126 | 0.140 |
| 1,048,576 | 1.9 | 2.8 |
