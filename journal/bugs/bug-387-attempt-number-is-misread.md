# Bug 387: after going back to an older log, the only job could take no checkpoint

State: fixed

Found by a model, testing restores. After ten attempts the run went back to its second, and `checkpoint()` said that another job had taken over.

**Cause.** Each attempt wrote its number into the run's folder over the last one's, so 3 over 10 read as 30.

**Fix.** The file is emptied first.

**Test.** `tests/log/test_operating_copies.py` failed before and passes.
