# Bug 1706: a write that ran ahead and was taken back left a trace in another field

State: fixed

A model found it with a proposal that first set `u[depth < 1e-6] = 0`. A record showed each of 12 writes one step before its outcome's step, and the replay ended with other numbers.

**Cause.** The proposal is called on the trial state, to see whether the write changes it. Only the written field was then put back.

**Fix.** `SideEffects` copies the written cells of the object's other fields before that call, and keeps those that it changes, to be put back with the write. It skips a field whose function has three times in a row taken over 0.3 ms, since that is a computed copy. The finder's run then had no early row. [Bug 1707](bug-1707-proposal-that-mends-the-state.md) has what is left.

**Test.** `test_what_the_proposal_makes_of_a_write_is_taken_back_with_it`, in `tests/rank/commands/test_batches.py`, failed before. `tests/simulator/test_closed_form.py` fails with the rule undone.

**Cost.** A write that runs ahead also reads its cells twice in each other field of its object. That happens only at steps of 50 ms or more. [It was later timed, and made cheaper](../commands-cost-more.md).
