# Bug 2220: `on_access` undid a reaction's edit, and the writes of old logs

State: fixed

A model found it by reading the fix of [bug 1701](bug-1701-write-after-a-regrid-lands-on-another-patch.md), which caused it. The hook downloads a field into a host array, and the solver uploads that after a step with commands. With a record looking, five additions were `applied`, and none reached the solver. Release 0.3.0 kept all five. The fix of [bug 1631](bug-1631-hook-undoes-a-handlers-edit.md) cured that run, and tests then showed four cases that it had left or added.

**Cause.**

- Nothing kept the former values of a reaction's edit.
- Commands of formats 1 to 6 were not guarded, though the hook runs again after their handlers too. So an old log could lose writes that its run had kept.
- A handler that wrote both the field and the solver's copy made the hook seem harmless for good, and later writes were lost.
- The guard raised `IndexError` if a command had edited a field and then dropped its spare rows.

**Fix.** `guard_edit` keeps the rows of any edit for which nothing else does. What is watched adds up until the hook's next call, since the hook doesn't run between old commands. A change that outlasts the hook [no longer shows it to be harmless](bug-2224-hook-that-refills-some-cells.md). Rows that are gone are not watched.

**What failed, and what is left.** Not to call the hook again after old formats' commands was simpler, but their steps would be shown with a stale layout again. A solver that is handed a write and drops all of it looks the same as one that has yet to see it, so that step's replies show the write, as in 0.3.0.

**Test.** In `tests/rank/boundary/test_forgetting.py`, ten cases of `test_on_access_cannot_undo_any_kind_of_change_to_a_field` failed before, as did the last two tests.

**Cost.** A solver with an `on_access` pays for each edit of a handler or a reaction. These are CPU times of a command whose reaction edits a whole field, when the hook runs after each. Each is the best of five, on a busy machine. Naming rows to `edit` limits the cost to those.

| Cells | With no hook, ms | With one, ms |
|---|---|---|
| 1,024 | 0.18 | 0.32 |
| 1,048,576 | 0.65 | 7.0 |
