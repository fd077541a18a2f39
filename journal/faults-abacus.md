# Checking the rewritten query path with a second simulation

The query path, the budget and the route of outcomes had all been rewritten, and `python -m faults` could see little of what was new. It used only Saltmarsh, the
Python client and one flat mesh. Most false outcomes of the last release had been found outside that: with point sets, deleted objects and nested levels.
A model that had written none of the product extended the harness and ran it.

## Why a second simulation

Saltmarsh's oracle is a replay, which runs Livesteer's own rank code on Livesteer's own log. A mistake in when a schedule runs, or in what a group does when one part
is rejected, would be repeated by the replay and pass. A replay also can't judge a partial reply, or a reply that shows commands whose steps no log kept.

So Abacus has no physics. Cells' places and owners are functions of the step, `age` holds the step and the cell's number, and only commands change `load`. Each rank
writes down the last command that it had applied at each step. A short model runs the history along that trace, and gives every value and outcome.
Arrays hold NaN whenever nobody may read them. The HTTP and WebSocket clients were written from the manual and the routes, and share no code with the Python client.

Two things had to be set for it. Four MPI ranks share a core, so MPICH is told to sleep while it waits. And at the default budget the run could pay for only
a fraction of its 40 commands a second, so four trials in five lift the budget.

At the default budget the ranks may [reject a schedule](../docs/concepts/budget.md#schedules) by measured times, which the model can't work out. It takes those rejections from each attempt's log, accepts one only while another action waits,
and then requires that the action never runs. One trial on busy cores had 17 of them. They accounted for 51 of its 72 violations, and the rest were timeouts. A rejection that a killed attempt never saved can still give a false violation.

## Can it fail?

Seven bugs were planted in copies of the product, one at a time.

| Planted | Violations in one trial |
|---|---|
| The log takes a repeated command again | 303 |
| Only a group's first part is checked | 1,231 |
| Actions run a step late | 167 |
| Queries for the ranks don't make `looking` true | 192 |
| Nothing guards arrays that are read in place | 5,436 |
| Partial replies show covered coarse cells | 1 under overlapping faults, and 538 in `abacus-lost-nodes` |
| A gateway ignores what the client has seen | 0 under overlapping faults, and 469 in `abacus-pauses` |

The last two were the useful ones. Overlapping faults are too short for a gateway to give up on a node, so they make few partial replies. `abacus-lost-nodes` was
added for that. With only half of the in-place guard removed, the library's own sampling raised the alarm first.

## What it found

No reply held a wrong value, and no command was lost, repeated or reordered. Three false statements were seen, and each now has a test that failed before its fix.

| Seen | Cause | Fix |
|---|---|---|
| `schedules()` listed a plan after its cancellation was confirmed | A gateway saves actions' receipts in order, and after a restart it lacks the earlier ones. It saved the entry without waiting | Plans and cancellations are saved with their entries |
| Over HTTP, a gateway on an empty disk said "there is no command 343" of an acked command | It had the nodes' rosters, but not yet what they held | It denies a command only if the nodes' reports agree. It also refuses the history of a log that it distrusts |
| With one node paused, `last_kept` named all four as missing | The others had just copied a step that the paused node never reported. The gateway then took the step before for a copy too, though it had been read in place and overwritten | Agents report their last two copied steps |

A fourth was found by reading. If an attempt died after a plan was saved but before its entry was, and the next attempt rejected the schedule, the plan stayed in the list for ever.

One trial stopped because the harness's own request for the history was refused as overloaded, just after a rank's death. The likely cause is that each `values` query reserves
400 kB, however few points there are. A refusal breaks no promise, so the harness now waits as it is told.

## Where the checker was wrong

- It expected a waiting action to have a step, and didn't accept `rank_died` for queries.
- It took "there is no object" for false if the client was shown an earlier step both before and after. The run had in fact reached a step without the object. The bound is now the run's own step.
- It let `last_kept` go back only during a rank's fault. Ranks that wait to close are stalled too.

Three earlier changes to the harness were reviewed. Leaving skipped entries out of the order of steps is right, since they no longer wait for theirs. The other two were too loose.
`missed` is now accepted only for a box smaller than a coarsest cell, and `rank_died` only between a rank's death and the run's recovery.

## Recovery

[The recovery times](faults-check.md#recovery-times) are in a table. With the default budget, acks took 3 s in some frozen-gateway faults, which looked like a slow failover. The timeline of the worst showed
that the queue had formed before the freeze. 36 commands a second are close to what 5% of this run can pay for, and open commands count against the
savings, so any hold-up leaves a backlog that drains for seconds. With the budget lifted, a frozen gateway held acks for 0.3 s at most. This is not fixed.

## Tests that had been replaced

Every test that was changed or removed since the last release was listed. The changes to those of the fronts, views, races, overload and examples were read in full, and those of the frames, log and launcher by their assertions. Those of the benchmarks, exports and stock writes were not read. Restored: steps counted in floats, the refusal of a reused number over HTTP, that `missed` touches nothing,
two freshness checks and four limits of admission. Three can't be restored, because behaviour changed. The first query to an idle run that has just hung waits 2 s, where it waited 0.55. Overload is
refused after up to 0.4 s in the queue, where most refusals were immediate. And no test now shows that timers leave an idle agent asleep.

## The last check

At 0fd87c1, `python -m faults --seed 602499` ran 42 trials, four at a time, beside 2,500 simulator seeds from 809757622, on 12 cores of a busy machine. Neither found a violation.

| | Faults | Replies checked | Commands |
|---|---|---|---|
| Real processes | 1,553 | 546,528 | 40,720 applied, 4,897 with another outcome, and 69,072 refused |
| Simulator | 14,685 | 110,785 | 183,539 acked |

Of about 620,000 queries, 2.6% were refused as overloaded, 5.9% were unavailable, 5.6% were partial and 1% were stale. Many faults outlast a query's timeout, and the `rush` trials overload on purpose.
3,628 whole replies of Saltmarsh showed commands whose steps no log kept, so only their witness fields were checked.

That run's recovery times are worthless: waits reached 10 s, and the load itself was being sent up to 3.7 s late. Its first two trials were run again with six cores each. No request then
waited over 0.93 s and no query failed, but two replies were stale and 24 of about 6,000 commands were refused as overloaded.
