# Bug 358: in a resume, a command that had come too late undid a saved action

State: fixed

Found by a model, checking clients' records under faults. A `cancel` was acked at step 40, but a paused agent kept it from the ranks. The action ran at step 60, and was saved as applied.
After a crash, the resume applied the `cancel` at step 41. Release 8e7a9b2 has it too.

**Cause.** A command with no saved step waited only for the actions that were saved when it was logged.

**Fix.** It waits for all that are saved when the attempt begins.

**Cost.** Such a command applies later in the resume, and status says for which step it waits.

**Test.** `tests/rank/commands/test_schedules.py`, which its finder saw fail.
