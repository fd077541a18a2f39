# Bug 1268: with a setter, what a reaction writes through `edit` is lost

State: open

A model found it, testing other fixes. Release cdf9a99a has it too.

**How.** The field's getter returns a copy. A reaction assigned to `edit("level")`, the outcome was `applied`, and the solver kept its old values. The same line works in a handler.

**Cause.** `Fielded.edit` opens a draft only while a handler runs, so the setter is never called.

**Fix.** None has been tried. Reactions could get drafts too. Until then, have them write to the solver's own array.

**Test.** An expected failure in `tests/races/test_reactions_edits.py`.
