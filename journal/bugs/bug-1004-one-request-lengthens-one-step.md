# Bug 1004: one dear request lengthens one step by more than 5%

State: shown to be impossible

A model listed it, reading release cdf9a99a's manual against its promises. A handler that takes 1 s adds that second to one step, however short steps are. So does a large write, or a copy for a gather.

**Why it stays.** A command applies to all of its target at one step, and a reply comes from one step. So neither can be spread over several. Nor can a handler be timed before it has run, or be stopped halfway.
To hold each step to 5% would mean refusing every command of the solver's own. The budget holds the mean instead: the next dear request waits until this one is paid for.

**Test.** `test_no_single_step_is_longer_by_more_than_the_budget` in `tests/races/test_beyond_the_budget.py` is expected to fail.
