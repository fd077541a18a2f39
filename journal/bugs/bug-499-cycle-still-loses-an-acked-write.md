# Bug 499: a cyclic solver's resume still drops an acked write, with no refusal

State: fixed

Found by a model, trying to break the fix of [bug 495](bug-495-cycle-loses-a-command-on-a-resume.md). The solver died in its third cycle, a write was acked, and the resume ended it as `deleted`. Release 8e7a9b2 applies it.

**Cause.** The refusal looked for undecided commands among the entries that the attempt starts with. But `LogClient._fetch_saved` keeps only those with saved steps, and the others come later, through the agents. So only a waiting action could cause it.

**Fix.** What can't be known at the `delete` can be known later. A command waits for the step at which it was sent. If it then names an object that is still to come, the uncounted `delete` was a real one, and it goes to the present object.
A start-up that also deletes in mid-run has reached that object by then, so it needs no refusal either. Rank 0 now reads the entries with no saved step too, for [the refusals of bug 495](bug-495-cycle-loses-a-command-on-a-resume.md).

**Weighed.** Renumbering the live object would also mend clients' old handles, but would lose the commands that were acked under its first number.

**Cost.** A resume of a run that has deleted anything reads its backlog once more. The cyclic solver's numbers stay one behind, so a client must fetch its handle again.
If a start-up clears the name, and the resumed solver replaces the object later than the first attempt did, a command for the new one reaches the old one, where it used to end as `deleted`.

**Test.** `tests/found/test_write_to_a_dead_cycle.py`, for both kinds of solver, with a replay. It replaces one that accepted a refusal. Both of the finder's scripts pass.
