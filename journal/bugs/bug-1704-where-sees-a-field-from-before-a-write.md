# Bug 1704: a `where` tested a computed field as it was before the step's earlier writes

State: fixed

A model found it by dredging three times where `depth < 2`, with `depth` bound to `lambda: level - bed`. A group left 4 m, a pause left 2 m, and the replay had 4 m for both.

**Cause.** It was that of [bug 1703](bug-1703-write-lands-in-the-array-from-before-a-set.md). A proposal hid it, since calling that ended the answers.

**Fix.** Each write ends the answers, and so does taking one back. `on_access` also runs again before a `where`, in case it is what fills the field.

**Test.** `test_a_where_sees_the_writes_before_it`, in `tests/rank/boundary/test_forgetting.py`, failed before. It also holds format 6 to its old result.

**Cost.** Each write of a batch asks its field's function again.
