# The full-size run, on 128 and on 1,000 machines

## The first question, written before borrowing machines

Crowd shows the answers and messages of 1,000 nodes, but no timing. Apart and Small serve the standard load. What only 128 machines can say:

1. A step waits for its slowest node. Do 128 nodes' bursts of work add up, so that the step grows by more than any one node's sensor reads?
2. A reply needs every node to have had its batch at the same boundary. How often does one of 128 miss it, and what does that do to the p99?
3. Does a 20 GB gather finish, and how long does service stop when a gateway, station or agent fails?

Wide is the smallest cluster with the target's 4,096 ranks and 2 million patches at four ranks a core.

## Wide at 81f3c168

128 machines of eight cores, four stations of two, three gateways of four with etcd, and one client machine. Each row is one run. No checked answer was wrong.
Three plain TCP streams from the gateways to the client carried 0.06, 0.07 and 0.14 GB/s at once. The standard load's replies come to about 0.08 GB/s.

| Case and phase | Mean step, ms | Served, % | Median; p99, ms | Ack p99 | Confirmed p99 | Status, % |
|---|---|---|---|---|---|---|
| Ordinary, 15 s | 259 | 100 | 334; 866 | 103 | 577 | 2.8 |
| By turns, 80 s: added 1.0 ± 9.4% | 161 | 99.86 | 206; 749 | 131 | 934 | 2.8 |
| With upheavals | 268 | 98.8, the rest stale | 346; 945 of those served | 253 | 1,135 | 4.1 |
| Beside a gather of 20.7 GB, which took 68 s | 255 | 92.5, the rest stale | 433; 1,110 of those served | 499 | 1,344 | |
| Tuned, 20 s | 263 | 99.97 | 20; 84 | One refused | | 3.5 |

Service was back 0 and 3.0 s after a gateway was killed and frozen, 1.9 and 4.1 s for a station, and 2.9 and 5.8 s for an agent. The freezes cost 456 and 170 refusals.

- **Bursts don't add up enough to see,** but the instrument sees little here. Steps took from 100 to 690 ms, and the cores were idle for 70% of the time, waiting for Saltmarsh's reductions and halos.
- **Misses are rare:** 26 of 9,300 queries were asked twice. My second worry was wrong.
- **Half of all queries missed the first boundary after them,** including 29% of those that came 150 to 200 ms before it.
- Steps were a third shorter throughout the turns, bare and steered alike, than before and after, with or without a load. I found no cause.

## Three changes, each by itself

`python -m experiments.query.ragged` is a model of that run in the simulator, with the same steps, bytes and rates. Two seeds for each figure.

| Added in turn | Calm p99, ms | Refused after a station freezes for 3 s | Served under a fourfold overload, of 10,200 |
|---|---|---|---|
| Nothing | 677; 684 | 538; 498 | 4,407 |
| A departure every eighth of a step, and at least 40 ms, once a step runs long | 578; 671 | 361; 745 | 4,880 |
| The timetable sees every miss | 532; 597 | 70; 212 | 5,081 |
| Large replies wait in lines of their own | Not run; 574 | 0; 0 | 7,393 |

The second was a plain bug. The timetable remembered only each gateway's *newest* aimed batch. If every batch missed its boundary, each was forgotten before its answers showed that,
so the lead never grew. On one machine the ballot comes a millisecond before the boundary and the first lead is enough. Here it comes 30 to 250 ms before.

**What lost.** The byte window counts answers that are already on their way, so the links idle for part of each step. Crediting what will have come by the next boundary
(`experiments/query/window_credit.patch`) cut the p99 after a frozen station from 2.0 s to 1.2 and 1.6. But it made 165 to 376 replies stale when a link slowed, against 16 to 79.
Using the rate of the present burst mended half of that, and made a tenth of an overload's replies stale.

**Weighed and left.** Ranks could answer batches that come after the ballot, and let the proof by area decide. That would gain about 50 ms of 600, and send some answers twice.

## The second question, written before borrowing 1,000 machines

Wide serves the load, and the simulator counts the messages of 1,000 nodes. What only 1,000 machines can say:

1. Each has one core for four ranks, the agent and its tunnel, so no work hides on another core. Is the standard load served within the 5%?
2. With 31 stations each boundary's answers reach a gateway in many more messages, and one node in 1,000 is late eight times as often. What is the p99?
3. Do the rebalance, the gather and the faults still keep the four promises?

## 500 machines at 40ba8f18

No cluster of more than 500 machines could be had, so **1,000 was not run.** These were 479 nodes of two cores, 15 stations, five gateways with etcd, and one client machine,
with the same ranks and patches. About 65% of a step was waiting on the network. Each row is one run. None of 79,097 checked answers was wrong, and all 1,034 commands were applied.

| Ordinary | Mean step, ms | Served, % | Median; p99 of those served, ms | Ack p99 | Confirmed p99 | Status, % |
|---|---|---|---|---|---|---|
| 25 s | 560 | 93.5 | 740; 1,653 | 121 | 1,045 | 7.1 |
| By turns, 160 s: added 8.0 ± 3.3%, or 4.7 ± 6.8 with the stencils' imbalance left in | 565 | 81.9 | 965; 1,978 | 190 | 1,388 | 3.3 |
| With upheavals | 670 | 100 | 925; 1,782 | 278 | 1,402 | 5.1 |
| Among seven faults | 656 | 43.4 | ; 4,249 | 680 | 3,517 | 4.9 |
| Beside a gather of 20.7 GB, which took 82 s | 609 | 59.7 | 1,457; 2,742 | 1,416 | 2,263 | |
| While the gateway with the busiest etcd, probably the leader, lost power for good | 614 | 100 | 636; 1,566 | 172 | 1,767 | 4.5 |

A first start had steps of 1,126 ms, which is longer than the target allows. It served 99.88% at a p99 of 1,940.

- **The budget refused the load, and that bought nothing.** With 57% of queries refused, answers still took 1.6% and agents 1.1. The work is by the step and by the batch, and hardly by the query.
- **Commands were the largest part,** at 1.1 to 2.2% for four a second. I blamed the ranks that hold none of a target. In fact a "small" region covers whole nodes at this size.
- **My further departures were a mistake at this size.** The reduction took 200 to 300 ms, so most of them left when no ballot could close, and each cost every node a message.
- A fifth of the gateways' samples were TLS handshakes, since each dialled every other once a second.

## The third question, written before borrowing machines again

The timetable, wariness, the controller, small commands and empty nodes have each been changed since, and checked only in models and on one node.
Together, do they serve the load within the 5% and two steps at 4,096 ranks? And how many streams can a gather run before others' replies go stale? Wide is the cheaper cluster that can say.

## Wide at 94cb5d60

The same layout, on other hosts. About ten of them kept losing their processors for 5 to 40 ms.

**At the default budget it served 10.6%.** Status read 4.8% at 42 queries a second. So I started it again with a budget of 9%, and traced all 4,096 ranks for 100 steps.

| Budget 9% | Mean step, ms | Served, % | Median; p99 of those served, ms | Ack p99 | Status, % |
|---|---|---|---|---|---|
| 30 s, mostly traced | 292 | 100 | 284; 798 | 75 | 7.0 |
| Among seven faults | 420 | 98.3 | 465; 3,744 | 319 | 9.0 |

- **The timetable now works.** 77% of queries caught their first boundary, and 8% of those that came 150 to 200 ms before it missed. The wait for that boundary alone had a p99 of 517 ms, and the links then took 219.
- **The sensor was the regression.** The median core spent 2.7 ms of a step in the library, and the core that ended the step about 5. The sensor read about 20, since it had just been changed to count
  the longest calls of any rank, and among 1,024 cores some host always stalls inside a call. Nothing smaller than Wide had shown that.
- Killing or freezing a gateway, and killing a station, cost no request. A frozen station still cost 144 refusals, and its slowest query took 4.6 s, with the budget used up.

The gather's streams were set by hand for 12 s each, beside the load:

| Streams | Gather, MB/s | Stale replies, of about 4,800 |
|---|---|---|
| 6 | 80 to 120 | 52 |
| 12 | 214 to 235 | 124 |
| 24 | 203 to 218 | 515 |
| As the client chose, allowing pings 30 ms more: 16 to 20 | 239 to 255 | 249 |
| Allowing 10 ms: it fell from 24 to 11 in the first half | 261 in the second half | 151, then 20 |

So the allowance is now 10 ms. The gather and the forty clients share one machine's link here, and no number of streams left every reply fresh.

## The fourth question, written before borrowing machines again

The sensor now passes over rare stalls on nodes that usually wait. On that trace it reads 3.2%. Is the load then served at the default budget, and does the step really grow by no more than it says?

## Wide at 170d221c

[The last section](#the-figures-that-the-manual-gave-for-wide-up-to-020) has its table. Service is back, and the 5% is not shown: 5.3 ± 2.8%, or 6.9 ± 3.5 with the stencils' imbalance left in, while status said 2.9 to 4.4.

- Of queries that came 100 to 150 ms before a boundary, 2% missed it. The 15% of the first run's turns had been the timetable's fault.
- The first phase refused 109 queries, and ended with frames at 2.5%. A spare copy, which takes a core 40 to 100 ms, probably cut the rate. I didn't confirm that.
- A frozen gateway cost nothing in the run before, and 7.7 s here. The two that are left then have nearly full links.
- The gather ran at 0.35 GB/s, and 4% of replies beside it were stale, against 7.5% at first.
- A tuned run was to follow, but I had cut a gateway's power, and a new log needs all its members. Its ranks ended, as they do on one machine with that gateway missing.

## What that run's records showed

**The gateways' faults were not what had stopped service.** The gaps between the steps that replies name read 1, 1, 2 (twelve times), 4 (five times), 2, 1. The first 2 came half a second before the first fault.
So the budget had the ranks answer at every second and then every fourth step. That is a wait of a second, and then more bytes at once than can arrive fresh. The first phase's refusals came in the same pattern.
My explanation above, that two gateways' links were too few, was wrong.

**The tail, and the stale replies beside the gather,** were [lost packets](lost-packets.md).

**A frozen agent held up few queries but its own.** Of the 77 that were stale or took over 1.6 s, 76 were of the whole domain. The measure had counted those too. It now counts them apart,
by the patches that layouts gave to that node. But nine of them came back with a step that was 3 s old. The gateway had expected a second trip to take as long as the first, and so saw no time for one. Now it asks again.

**A frozen station did stop service,** for 1.3 s, and the backlog took 0.8 s more. An agent now tries other stations one beat before its own counts as silent, and moves if one answers first.

| `python -m experiments.query.ragged station0:2 station1:0 station2:1 station3:3 station1:4` | Queries that failed or took over 1 s |
|---|---|
| Moving after 0.7 s | 584, 243, 297, 400, 490 |
| After 0.4 s | 472, 48, 160, 309, 383 |
| **After 0.5 s** | 447, 46, 227, 246, 423 |

With 0.4 s, a station's single stall of 0.4 s moved an agent, which a test forbids. The model's backlogs last for seconds, since it loses a quarter of its links with the station.
With real processes on one machine, service was back after 1.07 s before the change, and 0.82 after it. That is one run each, and only the second had capped links.

**The instrument can't be much sharper there.** Steps of 204 ms had about 42 ms of noise that their neighbours don't share. That alone gives ± 2.6 points in 200 s. Turns twice as long would gain a tenth at best,
and a median or a trimmed mean would hide stalls that steering causes. So ± 2 takes 400 s.

## The fifth question, written before borrowing machines again

The last run's records show two causes that one machine lacks: lost packets that waited 200 ms to be sent again, and ranks that answered only every second or fourth step after one dear period.
Both have been changed, and so have the convoys that fell apart at long steps. On Small first, and then on Wide: is the load served within two steps and 100 ms, through the faults and beside the gather?
Then, with turns long enough for an interval of two points, what does steering add on Wide, and on as many machines as can be had?

## Agents that went home under load

At cb1f73d3 a tuned run had 159 stale replies in its first 25 s. The agents' logs show 87 moves in that time, in two waves 10 s apart. Agents had started before their stations and gateways,
taken the first station that answered, and then waited the usual 10 s to go home. Each move makes the queries that are under way start again. That the moves made those replies stale is inferred, since the client's records were lost.
An agent that has never been served by its own station now tries it again after a quarter of its age, and at least 0.5 s.

Beside that run's gather the log took 0.16 to 0.6 s to answer, about a hundred times. Its members' links share the gateways' machines with the streams, and keep TCP's usual waits. The gather's pace was left as it was:
the ranks were also answering only every second to fourth step then, and one machine can't carry enough streams to try another pace.

## Small at 466eb64a, and Wide at cb1f73d3 and 8655d78c

Each figure is one run. No answer was wrong.

| Run | Mean step, ms | Served, % | p99 of those served, ms | Added, % | Status, % |
|---|---|---|---|---|---|
| Small, ordinary: 15 s; by turns; 40 s | 84; 77; 111 | 99.56; 99.82; 99.99 | 763; 1,554; 570 | 4.7 ± 1.6 | 4.7; 4.6; 4.8 |
| Small, lockstep | 148 | 100 | 316 | 4.5 ± 2.8 | 4.2 |
| Small, tuned | 87 | 99.66 | 83 | 3.3 ± 3.0 | 7.0 |
| cb1f73d3, among faults | 310 | 97.7 | 3,600 | | 4.2 |
| cb1f73d3, 4,000 a second | 255 | 37 | 2,715 | | 5.3 |
| cb1f73d3, tuned | 243 | 97.7 | 228 | | 5.5 |
| 8655d78c, ordinary, the first 20 s | 408 | 92.9 | 1,606 | | 5.2 |

[The last section](#the-figures-that-the-manual-gave-for-wide-up-to-020) has the other phases. I went on to Wide although Small had just missed 99.9%.

- **The last run failed.** Its steps grew from 394 to 808 ms. Stolen time was 10% on the median node, over 30% on 15 nodes, and 57% at worst. No older commit ran on those hosts, so a regression isn't ruled out.
- Commands were the largest charge, at 1.6 to 3.2 points against 0.8 before. Refusing three quarters of the queries didn't bring the status under 5.
- Its gather gave no result before the run's time limit.
- The client's records of cb1f73d3 were lost, because I returned the machines without checking the copy.

## The figures that the manual gave for Wide up to 0.2.0

| Case | Commit | Step | Served, % | p99 of those served | Ack p99 | Added, % | Status, % |
|---|---|---|---|---|---|---|---|
| Ordinary, 360 s | 8655d78 | 610 | **26** | **3,168** | **infinite** | **8.0 ± 3.9** | **5.4** |
| While regrids move 300,000 patches | 8655d78 | 700 | **76** | 3,820 | **751** | | **6.0** |
| Among seven faults | 8655d78 | 808 | **7** | 4,557 | **infinite** | | **9.2** |
| Tuned | 8655d78 | 479 | 99.97 | **143** | **9,047** | | **8.5** |
| Ordinary, 40 s | cb1f73d | 261 | **99.88** | **786** | **361** | | 3.3 |
| Beside a gather of 20.7 GB, which took 95 s | cb1f73d | 335 | **87** | **3,254** | **899** | | 4.1 |
| Ordinary, 200 s | 170d221 | 206 | 99.99 | **581** | **101** | **5.3 ± 2.8** | **2.9** |

At 8655d78 the hosts kept back 10% of the median machine's CPU time, and 57% of the worst's. That is the likely cause of its results, but no run on quiet hosts has ruled out a regression.
At cb1f73d, a killed gateway cost no request. Service was back **3.8** s after a gateway began a freeze of 3 s, and **4.3** s after a station did.
