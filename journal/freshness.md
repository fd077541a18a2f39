# Why replies were stale or partial

This describes commit 61162b4 or earlier. Much of that design was replaced: see [boundary-lane](boundary-lane.md).

A stale, partial or refused reply counts as an infinite wait. We logged when rank 0 kept each frame and when the gateway
learned of it, and matched both against the clients' records. All runs had 7 cores of a busy 32-core machine.

## With no fault: frames that the budget skips

`python -m bench desk --no-overhead --rounds 1 --work 1 --patches 1250 --nodes 1 --ranks-per-node 3 --duration 20` has
5 ms steps. A gateway learned of a frame in 0.8 ms (p99 1.5), and the stale replies had waited 1 to 2 ms. So neither the
tree nor a queue made them old.

A frame cost 0.7 ms, and its account earned 1.1% of the time: one frame in 62 ms, which is enough. But the account spent
whatever it had, and frames begin periods. The gaps were therefore 44, 88 and sometimes 130 ms.

The cure that we tried changes no account's income. Below half its savings, or a quarter after a command, the frames'
account pays only for a frame that can't wait another period without passing 100 ms. At 8f80d6d, in turn:

| Seeds 21, 22, 23 | Stale of 8,000 | Longest gap, ms | Query p99, ms |
|---|---|---|---|
| Spend at once | 147, 431, 103 | 132, 179, 134 | Infinite |
| Keep a reserve | 0, 0, 0 | 100, 101, 102 | 5.3, 4.9, 4.9 |

Longer periods have since replaced this reserve (`budget-aim.md`). It can't help where income buys fewer than one frame in 88 ms. With gaps near 88 ms, a trip of over 20 ms can still be stale.

At 56b1eea the accounts are left a quarter of the aim at least, where they had half. That takes such steps below the line:

| Seeds 31, 32, 33, for 15 s | Stale or refused of 6,000 |
|---|---|
| A quarter | 3,207, 180, 3,708 |
| A quarter, with the reserve | 233, 518, 416 |
| Half, with the reserve, run just afterwards | 12, 0, 0 |

## Around a silent node

| Symptom | Cause | Change |
|---|---|---|
| Hundreds of queries gave up together, 0.7 s after an agent froze | The station sent its parts, and then its roster. A sweep between the two measured the 2.1 s of grace from an earlier loss. The gaps' reason gave it away: "did not answer in time", not "has fallen silent" | The roster goes first |
| With a node out of reach, every reply was one frame behind | The gateway then needs a ballot's proof, and agents sent that with the next frame | An agent that is asked about an older frame than it can prove sends the proof |
| After a stall, replies were as old as the stall | The late parts completed the query at its old step | A quick query that a quiet node held up is asked again, once, unless the nodes are busy or in debt |

Asking again at once did not work: reports of the later steps are queued behind the late parts. The next sweep decides.
Asking again only after a wait of 100 ms did no better (38, 351 and 68 stale on the seeds below), and was dropped.

The fault harness froze, cut or muted an agent six times in each run at 400 queries a second, and froze or killed one four
times at 4,000 with the budget lifted. Stale is judged on arrival, as the benchmark does. Neither side has the reserve, and
the rows for 400 are from before the exception for busy nodes.

| Three seeds each | Stale | Partial | Refused |
|---|---|---|---|
| 400 a second, e931819 | 545, 403, 962 | 24, 84, 112 | 0, 0, 223 |
| With the three changes | 82, 22, 90 | 0, 0, 0 | 0, 0, 0 |
| 4,000 a second, e931819 | 1,616, 381, 1,284 | 853, 0, 0 | 2,145, 8,689, 10,566 |
| With the three changes | 306, 815, 110 | 0, 0, 0 | 0, 8,072, 5,797 |

The refusals follow a node's return, when all that waited is asked at once. [A later design](recovery.md) deals with them. Other
runs at 400 a second had 106 to 965, with these three changes in place. `faults targets --peak --rate 4000 --budget 1 --seed 712` had no violation and no
partial reply, and 4,774 refusals after five of its six faults of agents.

One cut station gave 25 stale replies, which were skipped frames as above. Nothing failed behind a station that could not send.

## Not shown

- **The 21 stale replies on 64 machines** were not traced, since their record is gone. A stall of one link for a step or two
  gives the same picture in the simulator, and such a query is now asked again.

## The first query after a calm

While nobody asks, a frame is kept only every 500 times its cost, and every 5 s at most. Counting a connected client as watching
would not help a command line, which asks as it connects, and an idle notebook would cost frames for days. So the query itself
sends a question ahead and waits for the next frame, for half a second or four steps at most. That happens only if this gateway has
asked this attempt nothing for a minute, the newest frame is overdue, and no node reports a stall. Idle runs cost what they did.

| `python -m experiments.first_query lent 5.6`, five runs each, 25 to 38 ms steps | Age of the step when asked, ms | Wait, ms |
|---|---|---|
| Lent frames, before | 40 to 418; four were stale | 3 to 6 |
| After | 0 to 78 | 6 to 71 |
| Copied frames, before | 2,411 to 3,187 | 3 to 9 |
| After | 0 | 84 to 124 |

A query whose timeout is too short for the wait still gets the old step. The minute is counted for each attempt, because new
machines don't know that the old ones were asked.

Waiting for any later step was not enough. With an agent lost, the next frame proved only the one before it, which was as old as
ever. So the wait is for a frame that no node had kept when the question went.

## The gateway's memory

A soak's gateway keeps growing for two reasons. The log's table of clients takes 16,384 of them to fill, and a soak makes a
few thousand. And glibc keeps the heap at its highest mark until the process passes 110 MB. In eight minutes of
`bench soak --spell 2`, free heap grew from 20 to 33 MB, and what malloc had in use from 14 to 17.

`python -m experiments.speed.gateway_memory --rounds 50 --commands 32` fills every bound of the log. The gateway had 111 MB
after 20,000 clients, and 112.6 MB from 44,000 to 200,000, after over 6 million commands. Nothing was changed.
