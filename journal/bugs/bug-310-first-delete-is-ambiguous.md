# Bug 310: a resumed solver's first `delete` was ignored, so new parameters got the old ones' values

State: fixed

Found by a model, testing solvers. The solver deletes and declares its parameters at the start of each cycle, and resumed between two. The fix of bug 4 had caused it.

**Cause.** That fix takes such a `delete` for a start-up that clears the name, and keeps the checkpoint's values.

**Tried.** I dropped the values, as 8e7a9b2 does, with a warning. Within minutes the same model showed a start-up that then lost a confirmed `set` ([bug 341](bug-341-start-up-delete-loses-values.md)).

**No rule gives both their values.** In the two tests the solvers delete, declare, step, save, and on resuming delete and declare. One must get the saved values and the other the defaults. Where in the source the call is, or whether the name has
been deleted in mid-run, are only hints: one function may serve the start-up and every cycle. Nor would it help to save whether the first start-up deleted the name: both tests' did, and a solver may clear its names only when it resumes.

Even the whole stack of the call is the same in both, if the cycles are a loop that the resumed solver enters.

**What is done instead.** The declaration raises `UsageError` if the saved values differ from the defaults, and gives the one-line change for each meaning. It comes before the first step, and the log and checkpoint are unharmed.

**Cost.** The cyclic solver worked with 8e7a9b2, and now needs that line.

**Test.** `test_a_resume_at_the_start_of_a_cycle_has_that_cycles_parameters`, in `tests/rank/bindings/test_ordinary_styles.py`. It now expects the refusal, and its other case is the way out.
`test_a_solver_that_begins_each_cycle_with_a_delete_resumes_unchanged` is expected to fail. This page first said "fixed", but only the wrong values are gone: the solver still can't resume unchanged.

**Since format 4,** [the log states each fact](../history-states-facts.md). The solver must say which it means, whatever the values. That is a rule of the interface, so no solver resumes wrongly, and neither kind resumes unchanged.
