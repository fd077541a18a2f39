# Bug 351: a patch that was put in a bound list escaped the checks of binding

State: fixed

A model suspected it from reading, and a test showed it in both lanes. A masked array, or one of another type, was accepted in place of a patch. A frame then cast it, or counted its masked cells. A plain list raised `TypeError` in `publish`.

**Cause.** Patches were checked only as the list was bound, but the library keeps the solver's own list.

**Fix.** They are checked whenever the list is used. Queries and commands get the error that binding would have raised, until the patch is replaced.

**Test.** `tests/rank/bindings/test_changed_lists.py`, whose eight cases failed before. **Cost:** two passes over the list each time it is shown or read.
