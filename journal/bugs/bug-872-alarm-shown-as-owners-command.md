# Bug 872: the console's history showed an alarm's firing as its owner's command

State: fixed

**Found by.** A model, testing release cdf9a99a in Chromium.

**How it showed.** The line was "owner 0 commands together".

**Cause.** A firing is logged as a group, under the user who set the alarm.

**Fix.** The history names the alarm, its step and who set it.

**Test.** `tests/console/test_labels.py`.

**Cost.** None.
