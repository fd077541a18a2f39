# Bug 712: `follow` ended the job if only some ranks had the parameter

State: fixed

Found by a model, testing release cdf9a99a. The job aborted in MPI or hung, and so did its resume.

**Cause.** The fate of such a `set` stayed open until its batch ended. Ranks that lacked the object took it for `deleted` and dropped the series, so the others were alone in its reduction.

**Fix.** The ranks decide that fate at once.

**Test.** `tests/races/test_plans_and_pauses.py`.

**Cost.** One more reduction for each `set` of parameters that some rank lacks.
