# Bug 1268: with a setter, what a reaction writes through `edit` is lost

State: partly fixed

A model found it, testing other fixes. Release cdf9a99a has it too.

**How.** The field's getter returns a copy. A reaction assigned to `edit("level")`, the outcome was `applied`, and the solver kept its old values. The same line works in a handler.

**Cause.** `Fielded.edit` opens a draft only while a handler runs, so the setter is never called.

**Fix.** A reaction's edits are followed up too, at its next `edit` or read of the field, and when it returns. The getter is asked twice, to see whether it gives new memory.

| The getter gives | `edit` gives | Then |
|---|---|---|
| A new copy | A [draft](bug-700-setter-drops-edits.md), as in a handler | Its changes go to the setter. The reaction may also store the draft itself |
| The same memory | That memory, as before | If it has changed, the setter gets it at the end |
| A new copy, with no setter | That copy | The reaction raises if it has changed the copy, and the solver lacks that |
| An array that can't be assigned to | That array, as before | Nothing |

| Not chosen | Why |
|---|---|
| Always a draft | A reaction that edits the solver's own array and then computes from it would silently get the old values |
| Always raise | `edit` also announces a change that is made in the solver's own array, and that is sound with any getter |
| Call the setter at each read | It may move the solver to a new array, while the reaction goes on writing to the old one |

Reactions to commands of earlier formats keep the loss, so that their logs replay as they ran.

**The fix caused a bug.** A model, testing it, had a series' reaction write one column of two million cells. Comparing the field at each step added 27% to it.
Now, once a reaction has changed it, that binding's array is no longer compared: the setter just gets it after each reaction that calls `edit`.

**Test.** `tests/races/test_reactions_edits.py`, and the tests of reactions in `tests/rank/objects/test_drafts.py`, which failed before. The finder's script passes.

**Cost.** One more call of the getter for each `edit` in a reaction. With a setter, that is called too. If the getter copies, the whole field is fetched and compared a few times. With any other, that lasts until the first change.
A reaction raises, as a handler does, if it changes a cell both in a copy and in the solver's array.

**What is left.** If the getter fills the same buffer afresh at each call, an edit of that buffer is still lost. So is one of a kept copy that the solver overwrites before the reaction ends, as its `on_edit` may.

**That was tried, and undone.** The buffer was read before the getter was called, and changes that the call undid went to the setter. A model, testing it, had a sound reaction change its own array, call its getter, and change the array back.
The buffer then held just what an edit would have left, so the solver was silently given the midway values. Nothing tells the two apart. `test_drafts.py` has the sound case, and an expected failure for the other.
