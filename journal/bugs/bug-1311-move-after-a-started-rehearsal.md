# Bug 1311: a move into a rehearsal's folder lost later records

State: fixed

Found by a model, testing the fix of [bug 1126](bug-1126-restore-hides-sound-records.md), of which it is what remained. Release cdf9a99a has it too.

**How.** A move to a new folder was rehearsed as far as starting its roles. The run went on in the old folder, and was then moved with a live backup. `init` exited with 0, and 104 of 137 recorded values were gone.

**Cause.** `init` guessed in which of two folders the run had run last, and read only that one.

**Fix.** It [reads both](../restores-lose-nothing-unasked.md#two-folders), the backup's first. What either has is taken along, or refused as a loss.
The same guess had three more effects, which are gone too. A move back dropped what the first folder had recorded since. A rehearsal's log vouched for the end of a live backup's. And a rehearsal kept `init` from refusing while the old gateway was frozen.

**Test.** Those with `rehearsal` or `move_back` in their names, in `tests/launch/test_restored_past.py`.

**Cost.** One more log is read. A move back needs `--accept-loss` if the first folder has records that the run's later history lacks, even if an earlier move has accepted that.
