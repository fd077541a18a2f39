# Bug 1268: with a setter, what a reaction writes through `edit` is lost

State: fixed

A model found it, testing other fixes. Release cdf9a99a has it too.

**How.** The field's getter returns a copy. A reaction assigned to `edit("level")`, the outcome was `applied`, and the solver kept its old values. The same line works in a handler.

**Cause.** `Fielded.edit` opens a draft only while a handler runs, so the setter is never called.

**Tried.** Each way was built, and undone when a model that tested it showed it to harm a sound solver, which the release served.

| Way | What it did |
|---|---|
| Compare the getter's array, and send its changes to the setter | With a series' reaction on two million cells, that added 27% to each step |
| Send the changes that the getter's next call undoes | A reaction changed its own array, called its getter, and changed the array again. It was silently given the midway values |
| Just give the setter that array afterwards | A setter that clears its padded array and then copies the new values in left the whole field 0 |
| A [draft](bug-700-setter-drops-edits.md), if the getter gives a new copy each time. Raise if the reaction changes the same cells itself | It ended the job of a reaction that gave its edit to its own setter, which rounded it |
| The same, but the reaction's own changes stand | A reaction stored its edit and clamped depths at 0. Dry cells were back at their old value, so they got the edit again: a depth of -0.5, and `applied` |
| Raise if only the copy has changed | It ends that same solver's job whenever all the cells are dry |

Always giving a draft was weighed: a reaction that edits the solver's own array and then computes from it would silently get the old values.

**Why no rule can place the write.** One reaction edits the copy and stores nothing. Another edits it, stores it by its own code, and clamps it back. Both make the same calls and leave the same bytes, and they need opposite answers.
A handler has no such doubt, since its drafts have always gone to the setter. And the old fault is the lesser: that reaction never works, so its first trial shows it, where the fixes spoiled working solvers now and then.

**Fix.** [`with target.editing(field)`](../one-way-through-a-setter.md) calls the setter in a reaction too. A plain `edit` there changes nothing that it didn't before. But if it gave a new copy, and the field lacks that copy's values when the reaction ends, the command is `failed`, and the job goes on.
A plain `edit` of a buffer that the getter reuses looks like one of the solver's own array. [It is now reported too](bug-2051-edit-of-a-reused-buffer.md).

**Test.** `tests/races/test_reactions_edits.py` and `tests/rank/objects/test_drafts.py`.

**Cost.** A reaction's plain `edit` of a field with a setter calls the getter once more. If that gives copies, the field is also fetched and compared once.
