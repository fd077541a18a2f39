# Bug 1541: a cheap reaction that has never run gets ordinary schedules rejected

State: open

A model found it, reviewing the tests that had changed. Release f1502234 priced such actions at 10 ms.

**How.** Two parameters have an effect with a reaction that does nothing. A user schedules both for one step before either has been set. The second schedule is `rejected`. A long timetable may have only one action in 11 s.

**Cause.** A confirmed action always runs, so a reaction that has neither run nor declared its cost is priced at 250 ms. That ended a worse fault, in which twenty actions with a reaction of 200 ms were all confirmed, and passed the budget.

**Options.** Nothing tells the two reactions apart before one has run.

| Option | Why not |
|---|---|
| The earlier price, or one step's time | The slow reaction passes the budget again |
| Call the reaction once, to time it | A regrid that no command asked for changes the run |
| Confirm all, and drop those that prove too slow | A confirmed action must run |

The cures are to send the command once, or to declare the cost. Only Python could declare it, so C and Fortran now have `livesteer_reaction_cost`. The AMReX adaptor declares 10 ms, which is a guess.

**Test.** One case of `test_two_parameters_with_a_cheap_reaction_can_be_scheduled_for_one_step`, in `tests/races/test_confirmed_actions.py`, is expected to fail.
