# Bug 62: A timed action was applied, and never reached the solver

State: fixed

The project's own records admitted it, and a model, testing with solvers of its own, showed it. If `apply` has no time, such an
action runs in `publish`. By then the solver had read its lent array again, or had copied its field back to an accelerator.

The first case went when [edits began to leave the solver its array](../memory-edits-keep-the-array.md). In the second, nothing in
memory tells a staging copy from the solver's state, so the schedule is rejected, with advice to pass the time.

Rejecting all of them would have broken programs that follow the released tutorial, and running the action at the next `apply`
would have made it a step late and changed old replays. But if the result of `apply` is thrown away, and the next statement is the
call of `publish`, the two places are the same to the solver. The caller's bytecode shows that, so those programs keep their
schedules. The tutorial and the examples now pass the time.

`test_a_timed_write_reaches_the_solver_or_is_rejected` in `tests/rank/publishing/test_last_step.py` shows it, and both scripts pass. The cost
is that a correct solver which does anything between the two calls must now pass the time to have timed actions on its meshes and
points.

## Is the bytecode sound?

We looked again for a way without it, and found none. The solver's read of a staging copy leaves no trace in memory, `apply` can't know that
the time has come, and a tracing hook would fight with debuggers. The check does refuse whatever it doesn't know. It had one hole: a solver's own
method named `publish` passed for the library's, so both calls must now be on the same object. A function that is called within
`publish`'s arguments is still trusted not to take the fields back.

`test_only_a_loop_with_nothing_between_its_calls_is_taken_for_one` in `tests/rank/publishing/test_last_step.py` tries thirteen loops, cold and warm. It passes on Python 3.11, 3.12, 3.13 and 3.14.
