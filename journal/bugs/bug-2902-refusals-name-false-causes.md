# Bug 2902: refusals named false causes

State: fixed

A model saw "the budget lets the ranks answer only once in 1 s" at steps of 1 s, on 240 machines. Another repeated that in the simulator, and found the rest by reading.

| What was said | When it was false | Now |
|---|---|---|
| The ranks answer once in so many seconds | The figure was the rest, and not the gap, so it was a step too short | It gives the cadence and the gap |
| The same | A frozen rank had held the query up. Its last try was short, and only that was compared with the gap | The whole wait counts, and a run that was stuck meanwhile is not blamed on rests |
| Replies are asked for faster than they are read | It was given whenever the budget was not short: for busy agents or links, a view's first call, a user's other expensive query, or a fault | Each has its own sentence |
| Where the budget goes, with advice to raise it | The step was stuck, and only as much was let in as had fitted before | It says that the step is held up |

**Test.** `tests/simulator/test_refusals.py` has the first two rows, and the busy agents. The other sentences have no test.

**Cost.** None.
