# Telling a burst from an overload, and what a review of the query path found

## The queue

The first fair queue refused by age alone: after 0.3 s for a caller with more than 16 waiting, after 2 s for one with
fewer, and never for a caller's only query. In a real overload, served queries waited up to 4.9 s. By the same rule, a
script that sent 300 queries at once lost most of them, though waiting would have served them all.

The earlier admission code had measured its capacity to tell the two apart. Its tests were ported to a model that
runs the real queries and the real grant (`tests/overload/model.py`), with their limits, and rules were tried there.

| Rule | Result |
|---|---|
| Cut a backlog only while it grows. Callers with short backlogs count as one crowd, whose growth is that of its length | 49 of 57 passed. A runaway's leftovers joined the crowd as they drained, which looked like growth, and 33 of a burst of 39 were refused |
| Growth is arrivals less departures, of at least 3 in 0.15 s. A boundary adds one step of slack, not two | 55 of 57. Queries ten times as dear took 82% of the time from as many cheap callers, since usage fades between their rare turns |
| A caller's turn also counts half of its next query's cost | Kept |

In a lasting overload of 1.3 or 10 times the capacity, from 1 to 400 callers, no served query now waits 0.25 s. A
refusal takes as long, where the earlier code refused at once. That is the price of keeping no estimate of capacity.

A gateway also forgot what it had spent as soon as the answers landed, so it could spend the same savings many times
between two reports. It now subtracts that until the next report. This exposed another fault: when a station came
back, the gateway took its empty first report for a change of lane, and sent 1,434 waiting queries to the ranks at
once. The first guess was that they had been priced wrongly during the outage; fixing that changed nothing.

## A slow view

One call of a view that took 3 s left another user with no answer for 21 s of 30. The agent ran it in its event loop,
so the node fell silent, and the client's repeats ran it again. Sending beats from a signal handler would have kept the
link, but not served anybody meanwhile, so it was not built. Such views now run in a thread, on a frame of their own,
which is pinned for as long as they take. The longest gap is the 1 s at which that user asks, in either lane.

## Found by named races

- Equal queries share one flight. When a nested mesh moved at every step, only the leader learnt that it needed a
  frame, so its followers found that out one at a time, and 14 of 60 timed out.
- Thirty polygons of 1,500 corners were more than a node's ring of questions holds. No node staged that batch, and it
  was repeated whole. Questions for the ranks are now limited in bytes, and the rest wait for a later boundary.
- With steps of a second, savings began at a quarter of what they can hold. A lone user counted as heavy, so its first
  queries waited a step for nothing. A run now starts with full savings, and a few queries make nobody heavy.

The random trials found no wrong answer in 1,700 seeds that vary the lane, the solver's ways and the kinds of query,
but for one in the toy solver itself: it bound its arrays only while the library was `looking`, and not before `close`.
