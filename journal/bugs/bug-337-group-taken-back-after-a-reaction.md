# Bug 337: a failed group's stock write was taken back, though a reaction had spread it

State: fixed

Found by a model, testing the second fix of [bug 71](bug-71-failed-group-half-applied.md) within minutes of it. The volume ended as 32, neither 0 nor 64.

We had thought that running the reactions again would make the solver follow, which holds only for one that derives its result afresh. Now nothing is taken back once a reaction has run in the group.

`test_they_stay_if_a_reaction_has_run` in `tests/races/test_failed_groups.py` shows it.
