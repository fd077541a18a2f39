# Bug 247: a write to a read-only array was rejected before `on_edit` could replace it

State: fixed

Found by a model, testing the fix of bug 54, which caused it.

**Cause.** The check before a write looked at the array's flag, and `on_edit` runs only with the write.

**Fix.** That one check is left out for an object that has `on_edit`. Calling it during the check would change the solver for a command that another rank may reject.

**Test.** `test_on_edit_may_make_a_read_only_array_writable`, in `tests/rank/collectives/test_agreement.py`.

**Cost.** If `on_edit` leaves the array read-only, the command is `failed` and not `rejected`, as when any function of the solver's raises.
