# Bug 1752: a plain `set` ended another user's forcing, behind a command that was then rejected

State: fixed

The known issues admitted it, and a model showed it on real processes in 3 runs of 3. Sent alone, the `set` raised `Conflict`. A `forget` that was then rejected likewise freed an alarm's place.

**Cause.** The log took a command with no outcome to apply, so it thought the forcing was over.

**Fix.** An entry without `override` lists in `spares` the parameters whose forcings are in its way. Each series on the ranks knows its user, and the ranks reject an entry that meets another user's. The log still answers at once with `Conflict` where it can, but nothing rests on that.
A series loses its user at the step that reaches its last point. Otherwise a run that was paused there would reject what the log and `active()` allow. A `forget` counts in the log only if its user may give it, and then it can't be rejected while the alarm lives.

| Option | Why not |
|---|---|
| Take an undecided command not to apply | A user who has ended a forcing with `override` would be refused for the very next `set` |
| Name the undecided entry in the later one, as `precedes` does | The ranks would have to keep and checkpoint its fate, and chains of undecided entries need a list. They know the forcings anyway |

**Test.** `test_the_ranks_spare_a_forcing_that_a_rejected_command_was_to_end` (five kinds of command, each through two resumes) and `test_a_forget_that_will_be_rejected_frees_no_place` in `tests/races/test_several_users.py` failed before.

**Cost.** A `set` of a parameter takes about 20 bytes more in the log. The ranks look through the running series once for each such command, and call no further collective. Entries of earlier formats have no `spares`, so they repeat as they ran.
