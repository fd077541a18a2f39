# Bug 811: correcting a move is refused

State: open

Found by a model, testing the fixes of bugs 804 to 808. The fix of bug 807 caused it. After `init --resume` names a wrong host, the next needs `--gone` for that host, even to go back.

**Cause.** `check_log_is_here` can't tell a gateway that never ran from one that runs in a copy.

**Test.** `test_a_move_to_a_wrong_host_can_be_corrected`, in `tests/launch/test_moving.py`, is expected to fail.
