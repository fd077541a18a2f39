# Bug 29: `sys.exit(0)` in the `with` block skipped `close()`

State: fixed

Found by a model, using the product in the field. The job ended with status 0, and without an acked command.

**Cause.** Any exception counted as a failure, after which a collective call might hang.

**Fix.** `SystemExit` with a code of 0 or None closes.

**Test.** `test_leaving_the_with_block_by_a_good_exit_closes_the_run`, in `tests/rank/log/test_endings.py`. It failed before the fix and
passes with it, and so does the finder's script on real processes.
