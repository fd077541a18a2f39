# Bug 212: A compiled solver that updates a field at every second step is refused

State: fixed. See [the rules for compiled solvers](../compiled-contracts.md). The rest of this page is from before them.

Found by a model, testing the fix of bug 64. A sub-cycled field in C, bound once and updated in place, has its queries and commands refused. The release served it.

The library sees one address and the bytes there. Take a solver that adds 2 in place at every even step, and one that adds 1 into the other
of two arrays and swaps them. Both show it the same bytes at every boundary. So serving the first means giving the second stale replies, and losing
half of its commands.

| We considered | Why not |
|---|---|
| Searching the process for a pointer that alternates | `u[step % 2]` has none, and an optimiser may keep it anywhere |
| Writing a marker, or protecting pages, to see whether the step reads the array | Steering may not touch a solver's memory unasked |
| Serving only the steps at which the array has just changed | It is right for both, but commands would be rejected at random, and every step would read the field |
| Having the kernel [mark written pages](bug-69-unannounced-writes-found-late.md) | Both write the bound array at the same steps. The other array could be anywhere, and a right solver's scratch array is written at the steps between too |
| Undoing the fix | Wrong replies and lost commands are worse than an error that names a one-line cure |

So the refusal stays, with an upgrade step: bind such a field at every step. The manual no longer calls every array that is updated in place sure.
Resumes and replays of the release's logs [still apply their commands](bug-209-doubt-drops-command-on-resume.md).
`test_a_compiled_solver_may_update_a_field_in_place_at_some_steps` in `tests/found/test_last_step_and_rhythms.py` is marked as expected to fail.
