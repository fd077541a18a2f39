# Standing queries

**Problem.** A subscription was a series of long polls. Each update cost the gateway a whole query, 133 µs, so 2,000 subscribers to one view got 17% of 50 ms steps.
Each also cost the client a round trip, so one behind 100 ms got 49% of a tiny view's steps. Records, tracks and alarms need exact steps, which polls can't give.

Unless a figure says otherwise, it is from one run on four cores of a 32-core machine with a load of 12 to 25. `python -m bench.watchers` checks every update against the witness field.

## Sharing and pushing

Subscribers who ask alike share a topic. It is evaluated once, and encoded once for each front; frames differ only in a fixed-width field for the id and `skipped`.
An update costs the gateway 13 to 16 µs, of which 45% is the kernel's write. So the limit for one socket each is about half of that.

| 32x32 windows, 100 to 130 ms steps | Updates | Gateway's cores | Researchers' p99 in ms, calm and beside them |
|---|---|---|---|
| 2,000 watchers of 200 views, once a second; four ranks on a core | 100% | 0.14 | 175, 191 |
| The same with frames | 100% | 0.19 | 42 (a hiccup), 7.9 |
| 10,000 such watchers, paced steps | 100% | 0.17 | |
| 2,000 subscribers to every step, paced; the clients on two cores | 100% | 0.25 | |
| The same with the clients on one core, which was full; four ranks on a core | 92% | 0.30 | 190, 184 |
| The same with frames | 98% | 0.28 | 3.0, 6.7 |

The clients were on the gateway's machine, so nothing was encrypted. Over TLS on loopback each connection seals its own copy, and an update cost 28 µs with 800 subscribers.

Three things held researchers up, and none was the evaluation.

- Writing to 2,000 sockets takes 30 ms. They are now written six in a pass of the loop. A ping's median during that was 0.14 ms, with twelve in a pass.
- The gateway listed its folder of tokens four times a second. With 2,000 tokens that took 5.5 ms. A large folder is now listed only when it changes, and every 10 s; other sweeps take 0.08 ms over it.
- The same sweep made a call for each connection. The table is from before that was mended.

## Knowing that a client is behind

| Option | Why not, or what it gave |
|---|---|
| The socket's own back pressure | A forwarded port takes megabytes, so updates would be seconds old. HTTP has nothing else. Not timed |
| An ack for each update | It adds a read for each write. Not built |
| **An echo after each 128 kB.** The client is behind while one is 0.1 s later than the quickest was | Behind 100 ms and 10 Mbit/s, at 100 ms steps: 100% of a small view, and of one that took 67% of the link. Views that didn't fit filled 84 to 94% of it, and came 0.3 to 1.1 s late |

A WebSocket's echo is a ping, which browsers answer by themselves. A Python client that blocks its loop, stays away or has seen something newer opens the subscription again, and so gets a fresh step.
The client pings a quiet gateway after 1.25 s. Its usual 0.1 s would have had 2,000 watchers send ten times as many pings as they get updates. So a subscriber leaves a frozen gateway after about 2 s.

## Asking for each step, or leaving the view standing

`python experiments/query/standing.py` gives the share of due steps that came, in the simulator, with 50 ms steps.

| | The gateway asks | It stands |
|---|---|---|
| Boundary lane, near | 100% | 100% |
| 10 ms a hop; 30 ms | 53%; 23% | 100% |
| No reduction, every step; every fourth | 37%; 66% | 100%; 99% |
| 2 ms steps, every tenth | 51% | 100% |
| Frames, near | 100% | 100% |
| Frames, 30 ms a hop | 12% | 100% |

Both are kept. Asking is needed anyway: for a simulation's own views, views of several rounds, a missing node, and thinning when the budget is short.
I first had views stand only in the boundary lane, since answers from frames take nothing from the ranks. The last row showed that to be wrong for slow links, so with frames a view stands once asking has been late three times running.

Nodes don't agree on the set. Each answer names its set's version, and the gateway counts it only for orders that the version had. Ranks must agree only on whether anything is looking, which one ballot word says for the next 24 steps.
A vote for just the next due step would have lost steps wherever ballots are skipped or counted late. Ballots that span over 11 steps still lose some.

Two faults showed only with slow, uneven links. A station could send a step ahead of the one before it, and two updates that came together overwrote each other. Both looked like gaps.

## For records, tracks and alarms

- `Standing.place` takes a query, its beats and two callbacks, and knows nothing of clients. Its replies are whole, in order, and only from due ordinals, so a gap is exact. A record can be an order that is placed again after each lapse.
- An order waits for every rank, with no proof by area. So one lost node is a gap for all.
- A set lapses 6 s after its gateway or agent dies, and ranks thin it if fetching is dear. Tracks and alarms must do neither. They should come from the log, which every rank applies at one step, and so need no vote: a second source for `Lane.answer` and `Boundary._plan_standing`.
- Beats count ordinals, which start again with each attempt.

## Tests

`tests/simulator/test_watched_seeds.py` checks every update under random faults. Of 100 seeds, one failed for another cause: a solver with no reduction came to have a ballot every 13 s, so its commands were taken for stuck.
Six failed since the test recorded calls that took no time, which the checker can't put in order. Two storms of real faults, 212 in all, broke no promise in 2,220 updates.
