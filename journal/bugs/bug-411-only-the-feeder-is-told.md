# Bug 411: in `zcat forcing.gz | solver`, only zcat got SIGTERM

State: fixed

Found by a model, trying to break the launcher's fixes. The fix of bug 400 had caused it.

**Cause.** That fix passed over every handler downstream of another, and gzip is a handler upstream too.

**Fix.** Pipelines are no longer followed. The common compressors and `sort` are passed over by name, wherever they are. Any other filter that catches SIGTERM is told with the solver.

**Test.** `tests/found/test_scripts_that_feed_or_time_their_solver.py`, which its finder saw fail.
