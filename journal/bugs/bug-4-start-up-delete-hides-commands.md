# Bug 4: a resume left out applied commands if the solver's start-up called `delete`

State: fixed

Found by a model, testing commands. The history said `applied`, and the array lacked the command.

**Cause.** The checkpoint had counted that deletion already, so the object came back as a later incarnation, which no logged command names.

**Fix.** Before a resumed run's first boundary, deleting a name that the checkpoint has seen deleted counts only if some rank has the
object. That can't tell every start-up from a first step's work, so there is a second guard: a command that repeats its saved step goes to
whichever object has its name then. If there is none, `apply` raises `UsageError`.

**Test.** `test_a_solver_that_deletes_as_it_starts_up_gets_its_commands_again`, in `tests/races/test_resumes.py`, and
`test_a_resume_that_lacks_the_object_of_an_applied_command_is_told_so`, in `tests/rank/log/test_endings.py`. It failed before the fix and
passes with it, and so does the finder's script on real processes.

**A wrong guess.** At first every saved command went by name. Writing the fault trials' model showed that one which has moved could then
reach a later object of that name.

**Cost.** One reduction for each such `delete`. Saved parameters are another matter: see [bug 310](bug-310-first-delete-is-ambiguous.md). A start-up that declares, deletes and declares again really does delete, so it drops that
object's saved parameters, and its waiting commands end as `deleted`.
