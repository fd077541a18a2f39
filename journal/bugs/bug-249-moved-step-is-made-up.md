# Bug 249: before a resumed run's first boundary, a moved command was given a step that it never had

State: fixed

Found by a model, reviewing changed tests. With a stride of 10, `wait()` said step 21 of a command that applied at 30. The fault trials had been made to excuse it.

**Cause.** The log keeps the least step that a moved command can have, and clients were shown that.

**Fix.** The resumed run always reports a moved command's step, as a revision. Until then the history has no outcome for it, and `wait()` waits. The excuse is deleted.

**Test.** `test_a_command_that_moves_is_never_given_a_step_that_it_does_not_have`, in `tests/races/test_resumes.py`. Its finder saw it fail, and it passes now.

**Cost.** If closing applied over 2,048 commands and they all move, the oldest have no outcome until the run closes or resumes again.
