# Bug 153: schedules added 41 to 74%, and their debt blocked `cancel`

State: fixed

**The fix.** Now [a confirmed action always runs](../confirmed-actions-run.md). A handler of unknown cost has one action at a time, and a user whose actions overrun can schedule no more until that is repaid. The tests are in `tests/races/test_confirmed_actions.py`.

The rest of this page is about the earlier design, and tests that it names may have gone.

Found by a model, testing the budget. 600 scheduled `add`s at consecutive steps were all accepted. While they ran nobody could
cancel them, and all commands were refused for minutes afterwards.

**Cause.** A schedule was priced as the keeping of a plan. `cancel` waited for credit like any command, and so did the withdrawal
of a command that had timed out.

**Fix.** The action is stamped with its price. When the schedule applies, the ranks lay all waiting actions out in time, at the
run's pace so far, and reject it if it would join a debt of over 5 s of income besides one loan. An action that has not been timed
is put at 10 ms, or a stock write by its cells. Cancellations and withdrawals need no credit, and status says when commands are in
debt.

**Not chosen at first.** Rejecting or delaying an action when it falls due would hold the limit whatever the guess. But the user has been
told that it will run at that step, and a wrong simulation is worse than a slow one. So a series of a handler that has never run,
and takes far more than 10 ms, can still exceed the budget. So can actions for a model time if the time step shrinks. Their debt
then stops other commands, and they can be cancelled.

**Test.** `tests/races/test_expensive_commands.py`. In the tester's case 24 of 600 were accepted, they added 2.6 ± 2.9% outside the
solver's own work, and `cancel` took 0.02 s.

**Cost.** Some dense series that used to run are rejected: more than about 20 at once of a handler that has not been timed, or
than two a second.

Schedules also [escaped the check as an attempt began](bug-326-first-steps-skip-overload.md), which is fixed.

## Actions that prove dearer than their price

A model, testing release cdf9a99a, scheduled a handler of 200 ms that had never run, at every fortieth step of 20 ms. It added 28%.
Nothing tells it from one of 15 ms before the first action runs, and by then all have been confirmed. So one of three things must give.

| What gives | Result |
|---|---|
| The 5% | The earlier choice. Any user could slow the run without limit |
| Series of handlers that have not been timed | A handler can be timed only by running it, which changes the simulation. Planning a run's gate movements at its start would be refused. Nor would it help if the time step shrinks |
| **A confirmed action, with a stated outcome** | Chosen |

**Fix.** The ranks time each action, and keep a debt for each user and kind of command. An action whose kind is over 4 s of the budget ahead ends as `rejected`, and so does a new schedule of that kind. A resume or replay repeats that.
At first a `set` with a reaction escaped, and so did one handler on 30 objects, each of which was a kind. A model, testing the fix, added 30% with either.
Losing an action is worse than losing time, so the rule leans towards running them.

- A kind's dearest call is left out, and a parameter's `set` that causes no reaction is never rejected.
- Debts are paid at nine tenths of the budget less upkeep, up to twice the rate at which schedules are accepted. Users share that equally. Kinds that keep to their price may owe three times as much.
- A run that has had few actions lets them owe up to 30 s of the budget more.
- Fresh frames stop while actions and frames together pass the budget.

**Cost.** One more reduction after each scheduled handler, and one for up to 16 scheduled writes. The first few actions of a dear series still run, so its first 16 s added 8.6 ± 4.6%.

**Left.** What a solver does about effects after `apply` is charged, but rejects no action. It can't be told from the solver's own output, and both tend to come at round steps.

**Tests.** `tests/races/test_confirmed_actions.py`, where that last case is an expected failure, and `test_beyond_the_budget.py`.
