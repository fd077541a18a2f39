# Bug 1268: with a setter, what a reaction writes through `edit` is lost

State: partly fixed

A model found it, testing other fixes. Release cdf9a99a has it too.

**How.** The field's getter returns a copy. A reaction assigned to `edit("level")`, the outcome was `applied`, and the solver kept its old values. The same line works in a handler.

**Cause.** `Fielded.edit` opens a draft only while a handler runs, so the setter is never called.

**Fix.** In a reaction, `edit` asks the getter twice. If it gives new memory, and the reaction changes that copy but not the solver's array, the reaction raises with the cure. So the command is `failed`, and not `applied`.
That holds with no setter too. Reactions to commands of earlier formats keep the loss, so that their logs replay as they ran.

**Test.** `test_a_reaction_raises_if_it_writes_only_to_a_copy`, in `tests/rank/objects/test_drafts.py`, failed before. The finder's solver doesn't catch the error, so its job now ends there.

**Cost.** One more call of the getter for each `edit` in a reaction, and if it copies, the field is compared. A reaction that stores the copy itself, and then puts every cell back as it was, now raises too.

**Delivering the edit was built in five ways, and each was undone.** Models that tested them showed each to harm a sound solver:

| Tried | What it did |
|---|---|
| Compare the getter's array, and send its changes to the setter | With a series' reaction on two million cells, that added 27% to each step |
| Send the changes that the getter's next call undoes | A reaction changed its own array, called its getter, and changed the array again. It was silently given the midway values |
| Give the setter that array afterwards | A setter that clears its padded array first left the whole field 0. Another restarted its scheme, and a third rounded the field to 32 bits |
| A [draft](bug-700-setter-drops-edits.md), as in a handler | A reaction gave its edit to its own setter, which rounded it. That was taken for a conflict, and ended the job |
| A draft that yields to the solver's own changes | A reaction stored its edit and then clamped it. Dry cells were back at 0, and so were silently given the negative depths |

The release lets a reaction use `edit` and then see to the write itself, so what one leaves behind doesn't show whether it wants the setter called.

**What is left.** The edit is still lost in silence if the getter gives one buffer or a kept copy each time, which looks like the solver's own array. So it is if the reaction also changes that array or its rows.
`test_drafts.py` and `tests/races/test_reactions_edits.py` have the expected failures.
