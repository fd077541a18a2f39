# Bug 711: a reaction ran more often than `per_step`

State: fixed

**The fix.** `per_step` is gone, and [a reaction runs after each command](../fewer-options.md#a-reaction-runs-after-each-command). The tests are `test_a_reaction_runs_once_for_each_command_and_alike_in_a_replay`, in `tests/races/test_plans_and_pauses.py`, and `tests/races/test_series_in_pauses.py`.

The rest of this page is about the earlier design, and tests that it names may have gone.

Found by a model, testing release cdf9a99a. A scheduled `refine` and a plain one met at a step, and the solver regridded twice.

**Cause.** Turns were looked at only after an entry, and not after the step's actions.

**Tried.** An entry waits if it needs a reaction whose turns the actions have taken. Ending the batch outright would have let a dense schedule hold up its own cancellation.

**Test.** `tests/races/test_plans_and_pauses.py`.

**The fix caused a bug.** A model, testing it, scheduled an action at each of 500 steps. One command that needed their reaction then held up the whole log, cancels included. It was then made to give way for eight steps at most.
A second model found that each queued command then took nine steps, so an alarm behind three acted 26 steps after it had fired. That is worse than a second regrid, so the fix was undone.

**The second fix.** An entry whose reaction has no turn left waits for one step, and no longer: at the next it goes first, and so does each of those that were queued behind it, a step apart.
A series would take a turn at every step. So all series now share one, with the step's first command too if that sets parameters. The rule depends only on which commands a step has, so a replay does the same. Series of format 4 react as they did.

**Cost.** Such a command applies a step later. While a reaction has run at a step, each further entry is decoded twice.

**What no rule closes.** An action must run at its step, and a reaction straight after its command. So two actions at one step need two turns. And if actions take every step's turn, a command must either take one more or hold up the log for as long as they last.
The same holds for a command of the solver's own beside a series.

One turn for all of a step's actions was tried. A handler that left its box in a variable for the reaction then regridded once, and the first of two `refine`s was `applied` and lost. That is worse than a second regrid.
`test_a_reaction_runs_no_more_often_than_per_step` has those two cases as expected failures.
