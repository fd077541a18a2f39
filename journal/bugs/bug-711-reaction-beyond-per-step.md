# Bug 711: a reaction ran more often than `per_step`

State: tried and failed

Found by a model, testing release cdf9a99a. A scheduled `refine` and a plain one met at a step, and the solver regridded twice.

**Cause.** Turns were looked at only after an entry, and not after the step's actions.

**Tried.** An entry waits if it needs a reaction whose turns the actions have taken. Ending the batch outright would have let a dense schedule hold up its own cancellation.

**Test.** `tests/races/test_plans_and_pauses.py`.

**The fix caused a bug.** A model, testing it, scheduled an action at each of 500 steps. One command that needed their reaction then held up the whole log, cancels included. It was then made to give way for eight steps at most.
A second model found that each queued command then took nine steps, so an alarm behind three acted 26 steps after it had fired. That is worse than a second regrid, so the fix was undone.

**What is open.** A series or a dense schedule takes the turn at every step, and a command then runs the reaction once more. So do two actions at one step, or an action and a command that meet.
Making the command wait would hold it up for ever. One turn shared by a step's plans and its first command has not been tried, nor has refusing such plans.
The manual's promise stands, and `test_a_reaction_runs_no_more_often_than_per_step` has the three cases as expected failures.
