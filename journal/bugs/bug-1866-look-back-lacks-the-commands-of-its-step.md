# Bug 1866: A branch that stood beyond `until_step` lacked that step's commands

State: fixed

A model found it with a solver that calls at every fifth step. An unchanged branch differed from its parent at the step that it named.

**Cause.** The log was cut at `until_step`, but only the ranks know which step first reaches that.

**Fix.** Unless a command ran at exactly that step, the branch also inherits those of the next step that has any. The ranks give them up if they stand earlier, as they do for an end by time.

**Options.** The greatest common divisor of the logged steps shows a regular stride, and would spare most branches those entries. It says nothing of a solver that calls by model time.

**Test.** `tests/past/test_branch_ends.py` has both cases. It failed before.

**Cost.** A branch's history can end with one step's commands as `skipped`, and its additions' indices follow those. Until its end, such a branch can refuse commands with `Resumed`.
