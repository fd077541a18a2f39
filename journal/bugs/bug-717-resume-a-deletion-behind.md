# Bug 717: a resume between two cycles wrote to the wrong object

State: partly fixed

Found by a model, testing release cdf9a99a. Each cycle declared an object, stepped, saved and deleted it. After a resume, the last cycle's action ran on the next cycle's object, and that one's own ended as `deleted`.

**Cause.** The resumed solver never repeats the `delete` that followed its checkpoint. Its calls are then just those of a solver that goes on with the checkpoint's object.

**Fix.** A repeated command for the later object already stopped the attempt. Now a repeated schedule does too, and the message gives the cure.

**Test.** `tests/races/test_history.py`.

**Cost.** None.

**A second fix.** If nothing in the log named the later object, nothing showed the mistake. Now, when a deletion follows a checkpoint at the same step, and a schedule or series waits for that object, rank 0 notes it in the run's folder at the next boundary or declaration.
An attempt from that checkpoint stops at its first boundary if the object is still there. `skip` or `revise` of those commands lets it go on.
The note was first written at once, under the attempt's number. A model, testing that, had a solver refused that deleted its objects only to tidy up, and got another through that saved again before its first step.

| Not chosen | Why |
|---|---|
| End the waiting actions as `deleted` at once, which would put the deletion in the log | A solver that only tidies up would lose them for good, and outcomes would change their steps |
| Count the deletion for the solver | The same solver's actions would end as `deleted`, with no word |

It costs a small file for each such deletion, for which rank 0 waits 0.25 s at most.

**What no rule closes.** A job that ends before either leaves just what one leaves that would never have deleted, or only tidied up. The note is also lacking if rank 0 has moved to a machine with its own copy of the folder.
The first is an expected failure in the same file.

**[The checking mode](../checking-mode.md)** warns if a name is declared again after a `delete` that followed that step's checkpoint. An ordinary run is unchanged. See `test_a_name_that_is_used_again_after_a_checkpoint`, in `tests/rank/checking/`.

**Backups and branches now carry the notes,** in the backup's table of settings. `test_an_attempt_in_a_new_folder_is_stopped_as_one_in_the_old_is`, in `tests/log/test_notes_of_deletions.py`, failed before. It packs and unpacks a backup's notes, and starts no processes.
A note is still lacking if it is newer than the backup, or rank 0 has its own copy of the folder. To keep it in the log would close that, but needs a new kind of record. That was not built.
