# A handler's new array

All of this has been deleted, now that [a changing field is a function](bindings-are-functions.md).

`target["h"] = new` in a handler is meant for the solver, which may compute in its own array, fetch the field, or work on a device. Three fixes tried to tell those apart, and each failed the command or lost it for one of them: bugs 208, 213, 276 and 340.

**A solver that has never fetched the field is now served whichever it is.** Once the handler has returned, the values are copied into the old array, with `edit`, as a stock `set` would do.
If the solver then fetches the field at that boundary, it gets a new array, and the old one has its values back. So `h += bed - water["bed"]` on an effect still sees the change.
It doesn't once the solver has written to the array. Before an attempt's first boundary only a fetch in the time loop counts, or a resume would lose what the run had applied.

This is not bug 208's copy, which was made at the assignment, while the handler still read the old array. None is made if that is bound to another field, released, swapped away or not NumPy's, nor for a command of an earlier release.

A fetch by a field's function no longer counts as the solver's. It had made a derived field enough to lose a command.

| Weighed | Why not |
|---|---|
| Copying at `publish`, if nothing has fetched | A solver takes its host array back to a device before then, and a reaction reads it |
| Copying for solvers that fetch, too | One that keeps fetched arrays as earlier states would have them overwritten, which 8e7a9b2 never did |
| The same, only where steps are seen to write in place | A handler may keep that array as a backup. And a resumed attempt has seen no steps, so it would differ |

So a solver that fetches only to look still loses such a command, which is what remains of [bug 213](bugs/bug-213-handlers-array-replaces-function.md).

## A rule with no history

Whether the solver has fetched is in neither checkpoint nor log, which is [bug 459](bugs/bug-459-resume-forgets-fetches.md). These were weighed to be rid of it, and none was built.

| Rule | Why not |
|---|---|
| Always copy, as a stock `set` | It would end bug 213. But take `water["bed"] = base`, a solver that fetches, and a handler with `target["bed"] = base + change`. That worked under 8e7a9b2, and `base` would now be overwritten in silence |
| Always copy, and give the old values back at a fetch | That program would still be wrong for two commands at one step, or if it fetches at every tenth |
| Always bind | A solver that computes in its own array loses every such command |
| Keep the fetches in the checkpoint | Ranks differ in what they fetch, and `checkpoint()` is not collective and must be the same on all |

**Tests.** `tests/core/test_offered_arrays.py`.

**Cost.** Two copies of the field for such a command. A solver that reads its old array between `apply` and its first fetch ever sees the new values there.
