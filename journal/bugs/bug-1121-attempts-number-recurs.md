# Bug 1121: an abandoned attempt's records were shown as a later attempt's

State: fixed

Found by a model, testing the fixes of bugs 780 to 808 as an operator. A series gave 101 where the field was 1, and an alarm fired on that. It took going on from an older copy of the log, or restoring into a new folder a backup during which the simulation had restarted.

**Cause.** Records and tracks go by their attempt's number. The log gave that number out again, since it was older than they were.

**Fix.** An attempt's number is greater than any that the folder knows. A restore or a branch gives the folder the greatest in the backup's records and tracks.

**Test.** The last in `tests/system/test_other_history.py`, and the first in `tests/launch/test_restored_past.py`.

**Cost.** None.
