# Bug 508: in a long step, a schedule was refused once 458 commands of any kind were waiting

State: fixed

Found by a model, trying to break the fix of bug 496, which caused it. It was never released.

**Cause.** The limit counted every unsaved entry as a schedule, and assumed that 1,000 actions were waiting.

**Fix.** It counts the actions that do wait, and leaves out this gateway's other commands. Other gateways' unsaved commands still count as schedules, so 500 to 1,000 of those make a schedule wait.

**Test.** `test_a_long_step_takes_hundreds_of_schedules_after_as_many_other_commands`, in `tests/rank/commands/test_schedules.py`, failed before the fix.
