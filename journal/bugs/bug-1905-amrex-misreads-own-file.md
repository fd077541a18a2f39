# Bug 1905: an AMReX restart misread the adaptor's own file

State: fixed

A model found it, testing release 0.3.0. A parameter that started as NaN lost a confirmed `set` at a resume. One with a space in its name made every checkpoint count as damaged.

**Cause.** NaN was taken for an edited input, and names were read as words.

**Fix.** NaNs are equal, and a line is split at its last space. The file's format is as before, so the checkpoints that were refused now load.

**What failed.** Quoting the names would have left earlier checkpoints unreadable. Reading by lines at first took one byte of the state for a line's end.

**Test.** `test_after_write_sees_parameters_and_its_assignments_last_through_a_resume`, in `tests/embed/test_amrex.py`, has such a parameter, and fails if NaNs differ.

**Cost.** None.
