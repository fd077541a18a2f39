# A branch waits for its gateway

## The problem

A live run's monitors are held back by the budget. A branch that is heading for its end has none, and its steps may be far quicker than its parent's were.
So it outran its gateway: an action came 270 steps late, series were cut short, and ranks dropped maps ([bug 1854](bugs/bug-1854-branch-outruns-its-gateway.md)).

## What was decided

At every eighth published step, and at its end, rank 0 asks a gateway to catch up. The gateway answers once it has stored every row and map so far, has tested the alarms, and has logged any firing.
The ranks cast ballots meanwhile, as in a pause, until all hold that firing. Tracks whose maps would fill a rank's room within eight steps make the waits more frequent, and so do [large records](bugs/bug-2241-large-records-overflow-a-branch.md).
The wait at the end comes before the pause is shown, so a branch that is seen to stand is whole, however it was started.

The wait has no time limit, like the pause at the end. With a limit, a long outage would again give a late action and a wrong what-if. SIGTERM ends it, and so does a later attempt.

| Option | Why it lost |
|---|---|
| The gateway sends its progress down the tree | It needs a new message through stations, agents and the board, and a rule for several gateways. Rank 0 already knows how to ask any gateway |
| A wait at every step | Actions would come at a fixed step, but it would add about 4 ms to each. Eight keeps the promise of ten steps |
| Only `start` waits, at the end | That completes the series, but can't undo a late action or bring back a dropped map |
| Waiting before the step's commands | Commands that have run ahead of the reduction would then precede a firing which a repeat puts first |

These were compared on paper. Only the first design was built.

## What it costs

These are milliseconds for each step of a small solver on two ranks, with one record and one alarm. Old and new took turns on a busy machine.

| The solver sleeps for | Before | After |
|---|---|---|
| 1 ms | 2.05, 1.91 | 2.44, 2.55 |
| 50 ms | 53.6, 51.9 | 54.6, 53.6 |

A wait takes 3 to 4 ms, of which the write to the disk is about half. It was not timed with several gateways, over TLS, or on many ranks.

## What went wrong

The first version took 13 ms for each short step, and passed every test. `asyncio.wait_for` starts its coroutine a pass of the loop later, so the gateway often missed the event for the last turn, and slept for 0.25 s. Only timing it showed that.

## What is left

A branch with no end has its parent's budget, and never waits. Nor does one wait at its solver's last step, where closing collects the results.
If an agent's restart has lost a turn, the gateway waits 5 s for it and then lets the ranks go on, and the series names the gap.
