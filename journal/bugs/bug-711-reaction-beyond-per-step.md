# Bug 711: a reaction ran more often than `per_step`

State: partly fixed

Found by a model, testing release cdf9a99a. A scheduled `refine` and a plain one met at a step, and the solver regridded twice.

**Cause.** Turns were looked at only after an entry, and not after the step's actions.

**Fix.** An entry waits if it needs a reaction whose turns the actions have taken. Ending the batch outright would have let a dense schedule hold up its own cancellation.

**Test.** `tests/races/test_plans_and_pauses.py`.

**Cost.** Such a command waits until a step has a turn to spare. Scheduled actions and series keep their steps, so they can still exceed `per_step` among themselves.

**The fix caused a bug.** A model, testing it, scheduled an action at each of 500 steps. One command that needed their reaction then held up the whole log, cancels included. It now gives way for eight steps at most.

**What can't be fixed.** A series or a dense schedule takes the turn at every step. A command can then keep `per_step` only by never applying, so it runs the reaction once more.
