# Bug 317: a lone gateway on an old disk listed a cancelled schedule until the nodes reported

State: fixed

The project's notes admitted it, and a model reproduced it by restoring the log together with its marks.

**Cause.** The history was served as soon as the gateway listened.

**Fix.** A lone gateway first hears the nodes, and checks the log against them.

**Cost.** Its first history can wait up to 3 s after it starts. Nodes that take longer, or are gone, prove nothing, and then only the marks guard the log.

**Test.** `test_a_gateway_whose_log_and_marks_have_gone_back_lists_no_stale_schedules`, in `tests/log/test_operating_copies.py`. It failed before, and passes.
