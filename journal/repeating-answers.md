# Repeating a boundary's answers after a move

## The problem

Where the ranks answer at boundaries, a step's answers exist once. If they died with a station, every query that needed the cell waited another gap, and at gaps of 2.4 s that was past its deadline.
[Four freezes failed 367 queries](bugs/bug-2853-a-move-restarts-the-work.md). Three things can be lost: a batch on its way down, the answers on their way up, and the batches that a node [had already staged](bugs/bug-2854-one-missing-batch-drops-all.md).

## The choices

Only the chosen ones were built. The others were weighed by reading, but for the one that says otherwise.

| Question | Option | Verdict |
|---|---|---|
| Where are the answers kept? | The agent copies each boundary's | No. The fast path sends from the outboxes with no copy, and a copy would cost every step for a rare fault |
| | The agent takes them a boundary later | No. The ranks would then write to twice as much cold memory |
| | **They are read from the outboxes again** | They stay there until the next boundary anyway, and a restarted agent finds them too |
| How does the agent know that they are whole? | No later label overlaps them | No. A rank that runs out of room writes where no label says |
| | **The rank first notes how many labels had been taken** | It never writes over later ones. The agent reads that word again after its copy |
| Who decides to send them? | The agent, on each new link | No. Most new links are returns to a home station, where nothing was lost |
| | **The gateway, which knows what it lacks** | It also covers a station's own new link |
| Who sends lost batches again? | The new station | No. One with no nodes gets no batches. An earlier trial of it, alone, gained nothing |
| | **The gateway, in the same request** | If a later batch overtakes it, only those in the gap lose the boundary |

## Each piece counts once

A repeat has its own type of message, which a station never merges. A gateway ignores answers whose ranks it has all counted, and drops those that it has counted in part, as before.
So a station sends what it holds before it passes a repeat on. A repeat carries its boundary's mark, and a tally takes one mark only.

After the repeats, the agent calls all other batches missed that its ranks are done with. It reads that from the outbox's 64 labels. If those don't show it, it calls all of them missed, which is what a move always did.

## Leaving early

Repeats can't help if the batch had not reached the cell by the boundary. The timetable held a whole step's queries for one departure, 0.3 s before it, and agents take 0.5 s to move.
So there are now early departures, a second apart, but only for queries whose deadlines come within two gaps of the usual one. Those that expire before it stay, and are never answered. Steps under about a second have none.

## Results

The freezes failed 0, 0, 52 and 3 queries in four runs, with repeats and early departures together. Those were not timed apart.

A rehearsal with two nodes, capped links, steps of 0.57 s and 150 queries a second froze a station, killed a gateway and froze an agent. Only queries that needed the frozen agent failed. The ranks made 1.007 answers for each query, and acks took 75 ms at the p99.

## What is left

- Subscriptions' answers are not repeated, so a subscriber may miss that step.
- A query about a frame still starts again, which costs it one trip.
- An agent that thaws answers the batches about frames that waited in its socket, even if their queries have expired. Clocks differ between machines, so a batch has no deadline.
- While there is no timetable, as under a light load, a query goes at once, even if it will expire before the boundary.
