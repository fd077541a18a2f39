# Bug 1907: `refine` was applied in an `Amr` code that never regrids

State: fixed

A model found it, testing release 0.3.0. With `amr.regrid_int = -1` nothing was refined, and nothing said so.

**Cause.** The check didn't know whether the code regrids.

**Fix.** It is rejected if level 0 never regrids, or if the grids come from `amr.regrid_file`. Forcing a regrid would change the rest of the solver's grids too. Commands of earlier formats repeat as they ran. An `AmrCore` code calls `regrid` itself, so the adaptor can't tell there.

**Test.** `test_after_write_sees_parameters_and_its_assignments_last_through_a_resume`, in `tests/embed/test_amrex.py`, fails without it.

**Cost.** None.
