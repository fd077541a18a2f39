# Bug 700: with a setter, a handler's write was dropped or undone

State: fixed

Found by a model, testing release cdf9a99a. A handler called `edit` and then `set_rows`, and the write never reached the solver. Another replaced the array itself after `edit`, and lost its own update.
Writes through a first `edit` vanished after a second. All were `applied`.

**Cause.** With a setter, `edit` gives a copy. Its changes were put into the array that `edit` began with, and were skipped in silence after a new table.

**Fix.** A handler's edits of a field share one draft. Its changed cells go into the array that the solver has by then. The command fails if the handler has changed those same cells itself, or both the array and the meaning of its rows.

| Not chosen | Why |
|---|---|
| Send the edits when the table is set | The handler may already have made its new array from the old one, and assign it afterwards |
| An array that calls the setter at each assignment | A loop over cells would copy the field for each, and `np.copyto` would pass it by |

**Test.** `tests/rank/objects/test_drafts.py`.

**Cost.** Two more fetches of the field for each draft that has changed. A handler that edits, and then both grows its array and sets its rows, now fails, and must edit last. Commands of format 4 keep the old loss.

**A second fix.** A model, testing the first, had a handler call `edit`, replace the array, and then give a cell of the copy the value that it already had. That write was lost, since the copy's bytes were those of a handler that wrote nothing.
The copy and its views now note each assignment and `fill`, and those cells count as edited. So that handler fails, with the cure.

**That fix caused a bug.** A model, testing it, stored `np.zeros_like` of an edit as a field. NumPy gave that the noting class, which a setter's field refused. Such an array now counts as plain, and is pickled as one.

Failing every handler that changes its array after `edit` would have been simpler. But one that calls `edit` only to announce a change of a static field, and then replaces the array, is sound, and release cdf9a99a served it.

**The last case, and the end of the inference.** A write of the old value through the bare memory, as by `np.copyto` or compiled code, makes no call and changes no byte, so no rule could tell that handler from the sound one above.
From format 6, [any other change to the field while a copy is open fails the command](../one-way-through-a-setter.md), and `editing` says when the copy closes. The noting array is gone, and that case passes in the same file.
