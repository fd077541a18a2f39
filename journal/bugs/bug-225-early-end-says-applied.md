# Bug 225: a resume that closed before its first step, or with no gateway, left the history saying `applied`

State: fixed

Found by a model, trying to break the fix of bug 30.

**Cause.** Only rank 0's seal told the log the last step. It sends none before a first boundary, and a gateway that seals later by itself gave no step.

**Fix.** Such an attempt now seals too, though it takes no commands, and a gateway gives the step that the agents report. Agents read that after the end's flag,
so it is the last one. If both happen at once, no agent has a step to report, and the history stays as the attempt before left it.

**Test.** `test_the_history_of_a_resume_that_ends_early_says_what_it_lacks`, in `tests/rank/log/test_closings.py`. Its finder saw it fail in both ways, and it passes now.
