# Bug 1268: with a setter, what a reaction writes through `edit` is lost

State: partly fixed

A model found it, testing other fixes. Release cdf9a99a has it too.

**How.** The field's getter returns a copy. A reaction assigned to `edit("level")`, the outcome was `applied`, and the solver kept its old values. The same line works in a handler.

**Cause.** `Fielded.edit` opens a draft only while a handler runs, so the setter is never called.

**Fix.** A reaction's edits are followed up too, at its next `edit` or read of the field, and when it returns. The getter is asked twice, to see whether it gives new memory.

| The getter gives | `edit` gives | Then |
|---|---|---|
| A new copy | A [draft](bug-700-setter-drops-edits.md), as in a handler | Its changes go to the setter. The reaction may also store the draft itself |
| The same memory | That memory, as before | Changes that the getter's next call undoes go to the setter at once, and the others at the end |
| A new copy, with no setter | That copy | The reaction raises if it has changed the copy, and the solver lacks that |
| An array that can't be assigned to | That array, as before | Nothing |

| Not chosen | Why |
|---|---|
| Always a draft | A reaction that edits the solver's own array and then computes from it would silently get the old values |
| Always raise | `edit` also announces a change that is made in the solver's own array, and that is sound with any getter |
| Call the setter at each read | It may move the solver to a new array, while the reaction goes on writing to the old one |

Reactions to commands of earlier formats keep the loss, so that their logs replay as they ran.

**The fix caused a bug.** A model, testing it, had a series' reaction write one column of two million cells. Comparing the field at each step added 27% to it.
Now, once an edit has outlasted a call of the getter, that binding's array is no longer compared: the setter just gets it after each reaction that calls `edit`.

**Test.** `tests/races/test_reactions_edits.py`, and the tests of reactions in `tests/rank/objects/test_drafts.py`, of which 17 cases failed before. The finder's script passes.

**Cost.** One more call of the getter for each `edit` in a reaction. With a setter, that is called too. If the getter copies or fills a buffer, the whole field is fetched and compared a few times, and with any other that lasts until the first change.
A reaction raises, as a handler does, if it changes a cell both in a copy and in the solver's array.

**What is left.** If the getter gives the same buffer each time, and fills it again, an edit is lost if the reaction then sets the rows or the layout. To find the edit, the buffer must be read before the getter is called.
But a regrid may have freed it, and only the getter can tell, so reading it first could crash a sound solver. That is an expected failure in `test_drafts.py`.
Likewise an edit of a kept copy is lost if the solver overwrites that copy before the reaction ends, as its `on_edit` may: a sound solver that edits its own array twice makes the same calls.
And a buffer that is filled again passes for one that keeps its edits, if a reaction has called the setter itself. A later reaction that doesn't then loses its edit, as in the release.
