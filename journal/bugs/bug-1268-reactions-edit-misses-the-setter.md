# Bug 1268: with a setter, what a reaction writes through `edit` is lost

State: partly fixed

A model found it, testing other fixes. Release cdf9a99a has it too.

**How.** The field's getter returns a copy. A reaction assigned to `edit("level")`, the outcome was `applied`, and the solver kept its old values. The same line works in a handler.

**Cause.** `Fielded.edit` opens a draft only while a handler runs, so the setter is never called.

**Fix.** A reaction's edits are followed up too, at its next `edit` or read of the field, and when it returns. The getter is asked twice, to see whether it gives new memory.

| The getter gives | `edit` gives | Then |
|---|---|---|
| A new copy | A [draft](bug-700-setter-drops-edits.md), as in a handler | Its changes go to the setter. A cell that the reaction has also changed itself keeps that value |
| The same memory | That memory, as before | Nothing |
| A new copy, with no setter | That copy | The reaction raises if it has changed the copy, and not the solver's array |
| An array that can't be assigned to | That array, as before | Nothing |

| Not chosen | Why |
|---|---|
| Always a draft | A reaction that edits the solver's own array and then computes from it would silently get the old values |
| Always raise | `edit` also announces a change that is made in the solver's own array, and that is sound with any getter |

Reactions to commands of earlier formats keep the loss, so that their logs replay as they ran.

**Test.** `tests/races/test_reactions_edits.py`, and the tests of reactions in `tests/rank/objects/test_drafts.py`, which failed before. The finder's script passes.

**Cost.** One more call of the getter for each `edit` in a reaction. If the getter copies, the whole field is also fetched and compared a few times.

**What is left.** If the getter gives the same memory each time, and that is only a buffer or a kept copy, the edit is still lost. A sound solver whose own array it is makes the same calls.
Three ways were built, and undone when models that tested them showed each to harm such a solver:

| Tried | What it did |
|---|---|
| Compare the array, and send its changes to the setter | With a series' reaction on two million cells, that added 27% to each step |
| Send the changes that the getter's next call undoes | A reaction changed its own array, called its getter, and changed the array again. It was silently given the midway values |
| Just give the setter that array afterwards | A setter that clears its padded array and then copies the new values in left the whole field 0. With a copy in its place, one that keeps the previous state would still lose that |

`test_drafts.py` has an expected failure for each kind of buffer, and two of the sound solvers.

An edit of a new copy is also lost if the reaction then changes those cells, or the array's rows, itself. Raising there was built, and undone: it ended the job of a sound reaction that gave its edit to its own setter, which rounded it. That is an expected failure too.
