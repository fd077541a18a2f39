# Bug 1701: after a reaction had regridded, a write landed on another patch

State: fixed

A model found it with a solver that set its layout in `on_access` and regridded in a reaction, as the manual advises. A write to the leftmost patch was `applied`, and changed the third. Probes and records of that step had another patch's value.

**Cause.** `on_access` ran once in a boundary. Nothing marked it as out of date after a handler or a reaction.

**Fix.** [One place forgets](../forgetting-in-one-place.md) what the solver has shown, and the hook runs again before the next command and before the step is shown. Commands of formats 1 to 6 still use the layout that they used when they ran.

**Test.** `test_a_write_after_a_regrid_finds_its_patch`, in `tests/rank/boundary/test_forgetting.py`, failed in all 16 cases of format 7. `tests/simulator/test_closed_form.py` fails with the rule undone.

**Cost.** See the decision's page.
