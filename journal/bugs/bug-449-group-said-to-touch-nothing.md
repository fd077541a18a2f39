# Bug 449: a group that changed the run was headed 'touched nothing'

State: fixed

Found by a model, testing the clients. One of its two commands missed. The shell exited with 1, as for a command that did not
apply, which invites a second send.

**Cause.** The console and the shell treated every `missed` alike.

**Fix.** The console says "ran with a miss" of a group, and the shell exits with 4. `pieces` alone can't tell a group: it is 0 if
the others only set parameters, and unknown until every rank has reported. So the reason, which begins "all N commands ran",
counts too.

**Test.** `test_the_console_does_not_say_that_a_group_which_wrote_touched_nothing` in
`tests/client/test_sending.py`, and one for the shell in `tests/client/test_labels.py`. It
failed before the fix and passes with it.

**Cost.** A script that looks for exactly 1 after such a group must look for 4. A `failed` command still gives 1.
