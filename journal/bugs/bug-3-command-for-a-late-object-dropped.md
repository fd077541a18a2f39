# Bug 3: on a resume, an acked command for an object declared after the checkpoint was dropped as `deleted`

State: fixed

Found by a model, testing commands. The job was killed just after the ack.

**Cause.** A command with no saved step applied at the resumed run's first boundary, before its object had been declared again.

**Fix.** The gateway stamps each command with the step that the run had reached, and a later attempt holds it until then. Status says what
it waits for. See [resume-repeats-outcomes](../resume-repeats-outcomes.md).

**Test.** `test_a_command_waits_for_an_object_that_is_declared_after_the_checkpoint`, in `tests/races/test_resumes.py`. It failed before the
fix and passes with it, and so does the finder's script on real processes.

**Cost.** About 14 bytes in each entry. After a crash, such a command and all later ones wait until the run has caught up. A command that is
sent to a dead run can't act before the step at which it died, unless it is skipped and sent again.
