# Bug 215: A solver that also set its table whenever looking closed with an old step

State: fixed

Found by a model, testing the fix of bug 52. Moving points call `set_rows` with each binding, and bindings that came with a table never
counted as a habit, so step 130 was shown as step 131.

They now count if they are to other memory than the last. A table that differs at each boundary that looks is a habit too, and if it isn't
renewed before `close`, all the object's fields are refused. A solver that binds only with its regrids loses the habit at the first boundary
that looks and has none, or at a regrid that nobody looks at.

`test_points_that_were_not_bound_before_close_are_not_shown_as_the_last_step` in `tests/found/test_last_step_and_rhythms.py` failed before.
`tests/rank/publishing/test_last_step.py` adds points whose field is a function. **Cost:** a solver that asks `looking`, has regridded at every boundary
that looked, and never since, is refused at its last step unless it binds before `close`.
