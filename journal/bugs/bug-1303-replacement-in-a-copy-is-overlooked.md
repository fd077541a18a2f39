# Bug 1303: after a handover in a copy, the original folder gave a stale backup

State: fixed

Found by a model, testing as an operator. `spare --replace` ran in a copy of the folder. `backup` in the original then exited with 0 and had 3 of 8 commands. Release cdf9a99a has it too.

**Cause.** Nothing told the original. Stations left a shared folder alone, and the old gateway could end before it had written there.

**Fix.** Stations write a replacement to their folder, and the old gateway waits until it has. `backup` and `init --resume` also ask the stations. If no role has run from the original since, and all have ended, it is [a folder that has gone back whole](bug-802-one-disk-and-live-backups.md).

**Test.** `test_a_replacement_that_was_made_in_a_copy_is_not_overlooked_in_the_original`, in `tests/launch/test_replacing.py`.

**Cost.** Up to 4 s more for those commands if the old hosts are silent.
