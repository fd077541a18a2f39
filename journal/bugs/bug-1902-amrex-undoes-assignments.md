# Bug 1902: the AMReX adaptor undid a solver's assignments to parameters

State: fixed

A model found it, testing release 0.3.0. A power that `after_write` set to 0 came back as 1. One that was assigned just before a checkpoint was lost at the restart, even unsteered.

**Cause.** Assignments were passed on only as `end_step` began.

**Fix.** `catch_up` passes them on wherever the adaptor gets control: at a step's end, a save and the close. `after_write` first gets the clients' values, and its own are passed on afterwards. Values are compared by their bits. Commands of formats before 7 repeat as they ran, for which C now has `livesteer_log_format`.
The filling of an `Amr` code's ghosts has its own member, so an `after_write` that is assigned after `init` no longer replaces it.

**Test.** The two tests of assignments in `tests/embed/test_amrex.py` fail with their parts of the fix taken out. No test replays an AMReX log of format 6.

**Cost.** None was measured.
