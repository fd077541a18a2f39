# Bug 153: schedules added 41 to 74%, and their debt blocked `cancel`

State: shown to be impossible

Found by a model, testing the budget. 600 scheduled `add`s at consecutive steps were all accepted. While they ran nobody could
cancel them, and all commands were refused for minutes afterwards.

**Cause.** A schedule was priced as the keeping of a plan. `cancel` waited for credit like any command, and so did the withdrawal
of a command that had timed out.

**Fix.** The action is stamped with its price. When the schedule applies, the ranks lay all waiting actions out in time, at the
run's pace so far, and reject it if it would join a debt of over 5 s of income besides one loan. An action that has not been timed
is put at 10 ms, or a stock write by its cells. Cancellations and withdrawals need no credit, and status says when commands are in
debt.

**Not chosen.** Rejecting or delaying an action when it falls due would hold the limit whatever the guess. But the user has been
told that it will run at that step, and a wrong simulation is worse than a slow one. So a series of a handler that has never run,
and takes far more than 10 ms, can still exceed the budget. So can actions for a model time if the time step shrinks. Their debt
then stops other commands, and they can be cancelled.

**Test.** `tests/races/test_dear_commands.py`. In the tester's case 24 of 600 were accepted, they added 2.6 ± 2.9% outside the
solver's own work, and `cancel` took 0.02 s.

**Cost.** Some dense series that used to run are rejected: more than about 20 at once of a handler that has not been timed, or
than two a second.

**Left, and no fix is possible.** A series of a handler that has never run, and takes far over 10 ms, can still exceed the budget. Two tests schedule one
such handler once a second. In `test_light_or_sparse_schedules_are_all_kept` it takes 15 ms, and all must run. In
`test_a_series_of_a_dear_handler_that_has_never_run_is_within_the_budget`, which is expected to fail, it takes 200 ms. Nothing tells them apart before the first
action runs, and by then all have been confirmed. So one of three things must give: series of new handlers, which the release accepts; a confirmed action; or the 5%.
We chose the last, which loses only time. The debt is repaid by stopping other commands, and one call of the handler beforehand avoids it.

Schedules also [escaped the check as an attempt began](bug-326-first-steps-skip-overload.md), which is fixed.

**Since [the fair scheduler](../fair-scheduler.md)** it is a stated limit. The actions' time is charged to the user who scheduled them, and stops nobody's cheap commands.
