# A dip of two seconds refused a query that had a minute

## The problem

`test_every_reader_sees_what_the_solver_had`, in `tests/bulk/test_edited_fields.py`, sometimes failed under load with `Overloaded`: "try again in 84.7 s".
We suspected [the change to edits](registered-memory.md), since a slow view now starts again when its array moves. That guess was wrong. A view costs 44 to 61 ms before and after it, and release f1502234 fails in the same way.

A log of the gateway's rates showed two old faults. Both need agents that share cores with the ranks.

| Fault | What the log showed | Rule now |
|---|---|---|
| A burst of quick queries cuts the rate for slow views to its floor, and the gateway predicted a wait from that rate | The rate fell from 3.3% to 0.23%, and was back at 1.3% three seconds later. The predicted wait was 77 s, and the debt was low enough in 9 s | A query is refused at once only if it can't be in time at the best recent rate. That best fades by a factor of e in 4 s |
| A view that came within 10 ms of a cut was priced at the new rate, and its charge was scaled for the cut once more | One view of 48 ms was charged 170 s, not 16 | A job keeps the pace that its price was taken from |

Neither rule lets a query in before its user's debt allows. The cost is that a hopeless query, in the first seconds of a lasting cut, waits for its timeout before it is refused.
We did not raise the test's budget or timeout, since a user would meet the same refusal. Judging by the whole budget was another option, but it would end prompt refusals under a lasting load.

## Results

Eight copies of the test ran at once on four cores.

| Version | Runs that failed |
|---|---|
| f1502234 | 1 of 20 |
| Before the fix | 3 of 20 |
| After it | 0 of 32. In five of them, the debt passed the 60 s timeout for a moment |

These counts are too small to tell the first two apart. `tests/simulator/test_held_back.py` has a test of each rule, and both fail without it.

**What is left.** The waits that a refusal and the status name still follow the rate of the moment.
