# Alarms in a branch

Entries apply in the order of the log, and a branch's log ends with all of its parent's. So a new firing waited for the last of those: 214 steps, in [bug 749](bugs/bug-749-alarms-in-a-branch.md).
For that reason old firings were repeated even when their cause was skipped. The two had to be cured together.

The options were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Cut the log at the skip, and log the later commands again as schedules | People's commands would be prompt too. But there may be 1,000 schedules, with no large arrays, orders or series, and every index would change |
| Test alarms on the ranks | A view's answers are merged above the ranks. It would take a reduction at each step |
| Save the action under the alarm's own index | A skip of one firing would undo the action of the next |
| Run the firing as an action, ahead of its entry | Chosen. Actions already have saved steps outside the order of entries, so the ballot is unchanged |

**Ahead.** A gateway marks a firing if the run is behind, by [these rules](firings-and-skips.md).
The ranks run it in a step's first batch, after the scheduled actions. Its entry later does nothing, and clients are given the action's outcome.
The first version took a firing that its checkpoint already held for a new one, and so ended with it `rejected`. The test's resume from after the action showed that.

**Tested anew.** A branch skips every firing from the first step that a skipped command had changed. The log lists those as `retested`.
A firing that is skipped alone is not among them, and stays fired with no action. Otherwise nobody could ask what the action was worth, or get past one that crashes the solver.
A resume with `skip` did the same, and now [must be told](firings-and-skips.md).

**People's commands** can be of any kind, and actions can't. So a branch refuses them while it is over 32 steps behind, and says until when. A resume holds them back, as before.

**What running ahead cost.** Bugs [1060](bugs/bug-1060-skipped-firing-stays-in-the-state.md) to [1065](bugs/bug-1065-failed-start-saves-its-skips.md) all came from it. Each was a place that took an index to stand for all that had applied.
They were mended one by one. The first option above would remove the kind: a branch would log each of its parent's commands anew as it came to it, so that no index is ever ahead. It needs a gateway to be up at each of those steps, or schedules of every kind of command, and it changes every index. Build it if a seventh turns up.
