# Bug 495: a solver that deletes and declares an object in each cycle lost an acked write on a resume

State: fixed

Found by a model, testing resumes. The write ended as `deleted`, and an action for the cycle before ran on the new points. The fix of bug 4 caused it.

**Cause.** A resumed solver's first `delete` is taken for a start-up that clears the name, so the new object is numbered as the old one.

**What is done.** [No rule serves both solvers](bug-310-first-delete-is-ambiguous.md), so the declaration is refused, with the line to change, where the answer matters and there is reason for doubt.
It matters if an undecided action names that object, or an undecided command that was sent before the next step. There is reason if the name has been deleted twice, or a logged command names a later object.
That command [gets its object](bug-499-cycle-still-loses-an-acked-write.md), and shows by which step the old one was gone. An action for a later step is taken for `deleted`, and causes no refusal. That is wrong if the resumed solver keeps the object: [bug 518](bug-518-action-deleted-on-a-prediction.md).
Counting the `delete` on that evidence would have served this solver as 8e7a9b2 did, but a start-up that also deletes in mid-run would then lose its commands in silence.

**What is left.** After the first cycle, with no command for the second's object in the log, nothing differs from a start-up, and an action for the first's runs. Refusing there would stop every start-up that clears a name and has an action waiting.
By reading, not shown: the lag is forgotten by a checkpoint in mid-cycle, so a command that is still undecided at a second resume can end as `deleted`. And one that raced with a later cycle's `delete` can reach the next object.

**Cost.** Both kinds of solver may now need that line. The cyclic one needed none under 8e7a9b2.

**Test.** `tests/found/test_cycles_that_delete_their_points.py`. Its refusal failed before, and the first cycle's case is expected to fail.

**Since format 4,** [the log states each fact](../history-states-facts.md). Such a `delete` is always refused, and nothing is predicted. The cases are in `tests/races/test_history.py`.
