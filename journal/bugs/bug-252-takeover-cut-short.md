# Bug 252: a start after a takeover that was cut short skipped the move to a new file

State: fixed

A model suspected it from reading, and a test then showed it. A gateway wrote its host in the `-owner` file, and failed to copy the log for want of room.
The next try saw its own host there, and used the file that the other machine's gateway might still write to.

The owner now signs the file a second time, after the move, and the move is skipped only if both signatures agree. The second has a place of its own:
written over the first by a gateway that had paused, it would take the log back from the next owner.

`test_a_takeover_that_was_cut_short_is_done_again` in `tests/log/test_losses.py` failed before. Cost: a crashed log of an earlier release is copied once, at its first opening.
