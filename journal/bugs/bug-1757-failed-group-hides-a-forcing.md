# Bug 1757: a group that failed before its `set` hid a running forcing

State: fixed

A model found it with a group whose second handler raised, and whose third command set a forced parameter. The forcing went on, but `active()` lacked it, and another user's plain `set` ended it.

**Cause.** The log and the ranks each had a rule for which of a failed group's commands have run. The log's took all of them to have, if the first had.

**Fix.** Both now call `parts_done`, and the log keeps the place of each `set` in its group.

**Test.** `test_a_failed_group_ends_a_forcing_only_if_it_came_to_its_set` in `tests/races/test_several_users.py` failed before.

**Cost.** None.
