# Bug 866: a value that was put back was taken for a repeat

State: fixed

**Found by.** A model, testing release cdf9a99a in Chromium.

**How it showed.** While a rank was frozen, 701, 702 and 701 were sent. The third was refused, and the run ended with 702.

**Cause.** The guard against sending twice compared a command with all that were waiting.

**Fix.** A command is a repeat only of the newest that the page knows the log to have.

**Test.** `tests/console/test_forms.py`.

**Cost.** None.
