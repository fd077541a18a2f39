# Groups and schedules

Commands sent from a client for a given moment landed 3 to 16 steps late. Only the ranks can be on time, so a schedule is an entry like
any other, and applying it means keeping its action. All ranks keep the same ones, so finding what is due takes no message, and a replay
runs the same actions with nothing more in the log.

## When a moment has passed

A schedule is rejected if the boundary *before* the one at which it applies had reached its moment. Comparing with the present
boundary looked simpler. But closing applies entries at the last step a second time, and a resume moves those to the next step, so a schedule
that the log calls applied could be rejected on the resume. With the earlier boundary that is left only for a schedule of the very last step.
For the same reason actions run before a boundary's entries: a replay applies the closing entries with the others.

## Solvers that give the time only to `publish`

| Option | Verdict |
|---|---|
| Refuse `at_time` | No existing program could use it |
| Run the action at the next `apply` | Always a step late |
| Run it inside `publish`, before anything is shown (chosen) | On time, but the solver can't respond before its next step |

So such a schedule is rejected if its action has an effect with no reaction, or writes a static field, which may be replaced by a
copy. The rule uses only declarations. Looking at whether the array is lent would be sharper, but a replay lends nothing, and would decide otherwise.
A solver that binds a throwaway copy, or takes its checkpoint between `apply` and `publish`, must give the time to `apply`.

## Where an action's outcome is kept

A log's outcomes are one dense series, by entry. We considered having the gateway append an entry for each action that has run. That gives a history
in order of time, but it uses up indices that users name in `skip`, needs a way past a sealed log, and still gives no list of what is waiting.
So the log's state has a table by the schedule's index, filled from a second series of receipts. A resume reopens the actions that its checkpoint
still has to run. The table keeps the newest 16,384 that have ended.

## Groups

A group is one entry, so it has one step. "Or none" needs every check, and the existence of every target, to be compared before the first handler
runs: one blocking reduction. A second tells which commands raised or touched nothing. Handlers may communicate, so one that raises can't stop the rest.
