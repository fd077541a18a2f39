# Bug 2051: a reaction's edit of a buffer that the getter reuses is `applied`, and lost

State: fixed

A model listed it, from what [bug 1268](bug-1268-reactions-edit-misses-the-setter.md) had left.

**Cause.** The test for a lost edit ran only if the getter gave other memory each time.

**Fix.** A plain `edit` in a reaction now copies the field, if it has a setter. When the reaction ends, the cells that it has changed are read through the getter. If all have their old values, the command is `failed`, and the job goes on. Logs of earlier formats repeat as they ran.

| Not chosen | Why |
|---|---|
| Fail unless the getter gives the edited values, as for a new copy | It fails a sound reaction that edits the solver's array and then makes a new one from it |
| Stop testing a reaction once one of its edits has arrived | A resume would test again, and could give another outcome |

**Test.** `test_a_reaction_that_edits_a_reused_buffer_fails_its_command`, in `tests/races/test_reactions_edits.py`, failed before.

**Cost.** Such a reaction took 38 µs on 1,000 cells, and takes 63. On two million it took 0.8 ms, and takes 7.7. My first version took 31 ms there, since it read all edited cells back; the first now nearly always settles it. A step without such an edit pays nothing.
A sound reaction that changes the buffer, and leaves all those cells of the field as they were, is now `failed` too. It leaves the same bytes as one that has lost its edit. `editing` has no such doubt. At first this also [failed reactions on the solver's own array](bug-2320-sound-reaction-is-failed.md).
