# Bug 1702: the run's last step was kept with the layout from before its `apply`

State: fixed

A model found it with a solver that used `on_access` and rebalanced between `apply` and `publish`. The step that clients see for good had its patches in the order 2, 3, 0, 1. In the checking mode, 16 of 20 replies were wrong at ordinary steps too.

**Cause.** `Boundary._work` marked the hook as out of date, and `make_last` then called it. The checking mode called it in a place of its own.

**Fix.** The mark is made where the solver gets control, as `Steering.apply` returns or raises. The checking mode makes it after its own call, so the boundary then calls the hook just as an ordinary one does.

**Test.** `test_the_layout_is_set_again_after_apply`, in `tests/rank/boundary/test_forgetting.py`, failed for the last step in both modes.

**Cost.** None.
