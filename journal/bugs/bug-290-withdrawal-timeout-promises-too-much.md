# Bug 290: a `withdraw()` that timed out said both "not known" and "will never apply"

State: fixed

A lead that a model repeated, with a command that had been logged and did apply. The error quoted the refusal that was kept ready for a withdrawal's success. It now says that the withdrawal is unconfirmed.

**Test.** `tests/client/test_failover.py::test_a_withdrawal_that_times_out_promises_nothing` failed before, and passes now.
