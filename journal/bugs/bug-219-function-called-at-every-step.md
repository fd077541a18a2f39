# Bug 219: A bound function was called at every step, and not charged

State: fixed

Found by a model, testing the fix of bug 51. With 100 patches behind a function and steps of 0.5 ms, idle steering took 11.5% where the status said 0.8%.

The sample for `close()` bound the function's result, which checked every patch. It now only takes one patch from it, and leaves a function
alone that keeps taking more than 10 µs and 1% of the step. The number of samples follows the step's length, not the number of objects. What remains is charged as upkeep.

`test_a_function_that_returns_a_list_keeps_within_the_budget` in `tests/found/test_last_step_and_rhythms.py` shows it, and `tests/rank/publishing/test_last_step.py` counts the samples.
With 200 small meshes and no queries, `apply` and `publish` went from 1.4 ms to 0.2 ms, against 0.03 ms in the release. With one they take 6 to 7 µs,
against 1.4 (medians of 3,000 steps, on a busy machine). That is too much for the budget if steps take only tens of microseconds, and we keep it,
since it is what notices a wrong last step.
