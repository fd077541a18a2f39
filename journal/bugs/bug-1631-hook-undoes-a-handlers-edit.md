# Bug 1631: `on_access` undid a handler's edit, which was `applied`

State: fixed

The fault trial of a solver that ends its steps in one call found it, in 2 runs of 2. The fix of [bug 1701](bug-1701-write-after-a-regrid-lands-on-another-patch.md) caused it, and no release has it.

**Cause.** That fix runs the hook again after a command. The trial's solver refills a writable field there, from a copy that it updates only after the step. The guard against that covered only built-in writes with no reaction.

**Fix.** One guard covers every command. It uses the cells that are already kept for undoing, and watches the hook's next call, which comes before any further command. If that restores the former values, the written ones are put back, and the field is held from then on.

**What failed, and what is left.** Holding every edited field through the hook was considered. It would copy one array's rows into another wherever the hook chooses the array by a parameter. Bugs [2220](bug-2220-on-access-undoes-other-changes.md) and [2224](bug-2224-hook-that-refills-some-cells.md) were left, and have since been fixed.

**Test.** `tests/rank/boundary/test_refills.py`, and the trial in `tests/faults/test_abacus.py`.

**Cost.** Until a command has changed a field on a rank, each copies its edited rows once more there.
