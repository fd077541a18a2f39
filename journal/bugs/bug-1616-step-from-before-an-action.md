# Bug 1616: a reply could be from before a confirmed action

State: fixed

A model found it twice. After a rank's death, a plain query gave step 141 and the old value, though the history had a schedule's action applied at step 248. With no fault, 14 to 16 of 20 reads of a track lacked an action that `history()` had just shown.

**Cause.** Gateways hold replies to the newest confirmed *index*. An action runs under its schedule's index, which the older step already had.

**Fix.** `Confirmed.added_to` also raises a request to the step of the newest saved action. A resumed run that has yet to repeat that action may be watched, as for commands.

**What failed, and what is left.** Raising the client's `seen` when it reads the history was considered. It would not cover a new connection.

**Test.** Three tests in `tests/races/test_after_a_death.py`.

**Cost.** A dead or hung run whose kept step is from before an action needs `last_kept`, as it does after a command.
