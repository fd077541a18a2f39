# Bug 55: Region writes missed ghost points

State: fixed

Models found three ways in, testing commands and solvers. The project's records admitted the second.

| How it showed | Cause | Fix |
|---|---|---|
| With `ids=False`, no ghost was written | Ghosts looked for their owners by made-up ids | They go by their own positions |
| With over 4,096 ghosts, the image of a point that had left the domain was missed | Only ghosts on or beyond an edge were asked about | All are |
| With over 16,384 `ids`, no periodic image was written | Uploaded ids aren't among the arguments, by which the write was recognised | Uploads count |

To keep the second affordable, the ranks pool either the ghosts' ids or the ids in the region, whichever are fewer, in portions of a million.
A large region in a run with many ghosts now moves 24 bytes a ghost through every rank. I did not time that.
Without ids, nothing tells a periodic image from a point at its position, and the manual says so.

`test_ghosts_are_written_with_their_owners_however_many_and_without_ids` and `tests/upgrades/test_ghost_rules.py` fail on the old code, and both scripts pass.
My first test of 5,000 ghosts passed there too, because I had put them all on the domain's edge.
