# Bug 2805: one stall set the price of lasting frames

State: fixed

A model found it by reading, after a gather had waited minutes for a frame. One copy had seemed to take 2.45 s, which put the next spare one 40 minutes away.

**Cause.** The price was the last reading of the worst rank. A copy that a request had asked for was also repaid in full before the next, stall and all.

**Fix.** Each rank's price is the lesser of its last two readings, and at least what its fields are expected to take. A copy is repaid up to three times that price.

**Test.** `test_one_stall_is_not_the_price_of_a_copy`, in `tests/budget/test_sensor.py`, fails with the old rule. The limit on the repayment has no test of its own.

**Cost.** A copy that has really become slower is repeated once at the old spacing.
