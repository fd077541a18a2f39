# Bug 1625: an expression on a kept map took gigabytes of a gateway

State: fixed

A model asked over HTTP, with a token that may only watch, for a damage curve on a map of 8 MB. The gateway grew by 1,570 MB.

**Cause.** Kept maps use the evaluator that needs no kernels. It keeps a whole array for each number and each operation.

**Fix.** They are evaluated 8,192 samples at a time.

**What failed, and what is left.** The same evaluator serves fields on a device, where a deep `where` still takes an array for each operation.

**Test.** `test_an_expression_is_worked_out_a_block_at_a_time_to_the_same_values` in `tests/client/test_kept_views.py`.

**Cost.** None was measured.
