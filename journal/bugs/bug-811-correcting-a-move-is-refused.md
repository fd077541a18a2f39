# Bug 811: correcting a move is refused

State: shown to be impossible

Found by a model, testing the fixes of bugs 804 to 808. The fix of bug 807 caused it. After `init --resume` names a wrong host, the next needs `--gone` for that host, even to go back.

**Cause.** `check_log_is_here` can't tell a gateway that never ran from one that runs in a copy.

**Why no rule can tell.** Take two histories. In one, `init --resume` names a new host, and nothing starts. In the other, the folder is then copied to that host, whose gateway acks commands and ends.
The first folder has the same bytes in both, and the host refuses calls in both. So whatever goes on in the first history drops acked commands in the second. The finders' scripts for this bug and for [bug 807](bug-807-move-goes-on-with-a-log-left-behind.md) are those two histories.
Only a person's word can part them, and [the decision](../moves-and-tending.md#who-must-speak) is about whose.

**The cure.** [The log has one home](../one-home.md). The stations are no longer asked, and `--gone` no longer counts as that word. Both tools refuse and name `livesteer adopt`, after which they go on.

**Test.** `test_a_move_to_a_wrong_host_can_be_corrected`, in `tests/launch/test_moving.py`, and `test_a_wrong_successor_is_corrected_after_adopt`, in `tests/launch/test_replacing.py`.
