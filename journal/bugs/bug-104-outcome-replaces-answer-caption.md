# Bug 104: An outcome replaced an answer's step and its warning of a missing node

State: fixed

Found by a model, testing the console with slow steps. Half of a sum stood under a green "#15 applied", and a refused input beside
another command's success.

**Cause.** Answers, refusals and every command's outcome wrote to one element, each whenever it came.

**Fix.** `fates.js` gives that element to the last press alone. A command that is still under way when the user moves on gets its own
line, with its name, so two outcomes don't overwrite each other either.

**Tests.** The two `test_an_outcome_...` in `tests/console/test_outcomes.py` failed before and pass now. One older test expected an outcome
to replace "Not sent again", which is this bug; it now expects both.
