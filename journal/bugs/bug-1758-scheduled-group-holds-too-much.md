# Bug 1758: a scheduled group of over 16 writes held the places between them

State: fixed

Two models found it in plain use. Another user's write, far from any of the group's, raised `Conflict` until the action had run.

**Cause.** To bound the log's state, over 16 boxes were merged into the one round them all.

**Fix.** The boxes are kept, and a group has 256 at most. The bound is now on their total: beyond 131,072, the schedules that have ended [are summed up](bug-1753-basis-older-than-the-listed-schedules.md).

**Test.** `test_a_large_scheduled_group_holds_only_what_it_writes` in `tests/races/test_several_users.py` failed before.

**Cost.** A waiting schedule takes about 80 bytes of the log's state for each write, and an ack's test is linear in those.
