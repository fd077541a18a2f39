# Bug 323: one start that lacked a command or a field turned a confirmed command into `rejected` for good

State: fixed

Found by a model, testing solvers.

**Cause.** Only a missing object stopped the attempt. Any other missing declaration passed for a check that had failed, and rejections are final. Looking for the same mistake, I found that a command
which had moved was not guarded even against a missing object.

**Fix.** When a command that had run ends otherwise, the ranks find out whether any lacks its command, field or parameter. If so the attempt raises, and saves nothing. One that has moved is
`deleted` only if the solver has deleted its object. A solver's own check may still reject what it once allowed, since that can be a repair.

**Cost.** One reduction for each outcome that differs.

**Test.** `test_a_start_with_the_wrong_options_loses_no_confirmed_command`, in `tests/rank/test_odd_starts.py`, which its finder saw fail. `test_a_start_with_too_few_declarations_does_not_decide_a_command_that_moves`, in
`tests/races/test_resumes.py`, covers moves. Both pass.
