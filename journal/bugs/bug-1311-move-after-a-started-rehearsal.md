# Bug 1311: a move into a rehearsal's folder loses later records

State: open

Found by a model, testing the fix of [bug 1126](bug-1126-restore-hides-sound-records.md), of which it is what remains. Release cdf9a99a has it too.

**How.** A move to a new folder was rehearsed as far as starting its roles. The run went on in the old folder, and was then moved with a live backup. `init` exited with 0, and 104 of 137 recorded values were gone.

**Cause.** `places_of_run` puts first the folder with marks and the highest generation, which is the rehearsal's. Only that folder's records are taken along.

**Left to try.** Order the folders by their last attempt, or refuse if any folder has gone past the backup. The first alone might drop commands that the rehearsal acked. It was found too late to try either.

**Test.** `test_a_started_rehearsal_does_not_hide_a_later_attempts_records`, in `tests/launch/test_restored_past.py`, is expected to fail. It shows the wrong order, and not the loss itself.
