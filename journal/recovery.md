# Recovering under load

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

All runs had 9 cores of a busy 32-core EPYC. "Before" is the gateway, station, tree and client of c5bbe94, beside the same
agents and ranks as "after".

## When a lost agent returns

At 4,000 queries a second, an agent that was away for 1.5 s leaves about 2,000 waiting. A trace of each gateway's sweeps, and
the times of the clients' replies, showed why new queries then suffered too.

| Cause | Change |
|---|---|
| Second tries went before the queue, which grew and could look like a flood | They wait in a backlog of their own. It gets the slack, or a quarter of the work if there is none |
| A gateway that had never been saturated had the widest window. Three of them sent 90 ms of work at once, and frames were gone before their turn | Slack means about 5 ms in flight, and a quarter of the window free |
| A client's first overdue query moved all its others, so about 2,000 were answered twice | Only overdue ones are repeated: about 550 |
| Second tries that had lost a frame pinned the next, and none shared an equal query's answer | A frame lost in a failover pins nothing. Equal queries share |

`python -m experiments.returns SEED 4000 agent:down agent:freeze agent:down station:freeze`, seeds 101 to 103, in turn:

| In ms | Before | After |
|---|---|---|
| p99 of new queries in the second after an agent's return, nine faults | 313 to 589 | 29 to 79 |
| The longest wait of any query, from the return | 363 to 657 | 371 to 625 |
| p99 of new queries after a frozen station's failover, three faults | 159 to 240 | 28 to 48 |
| The longest wait behind that station | 817 to 876 | 781 to 848 |

The backlog drains no sooner: it is still work that must be done beside the load. In `faults targets --peak --rate 4000
--budget 1 --seed 472686`, run once on each side, the longest wait from a return went from 1,445 to 1,372 ms. That after a
station's kill went from 814 to 50, and after its freeze from 999 to 850. Neither run refused a query.

Above half of the capacity, putting new queries first lengthens the longest wait, which first come, first served would keep
least. We accept that: the backlog's queries are late either way.

Two first tries failed. With the backlog free to fill the window, the p99 of new queries was still 116 to 230 ms. And a backlog
that had to leave half of all the credit that can be saved, 5 s of it on a busy machine, waited until its deadlines.

**The share alone let admitted queries time out.** In `tests/overload/test_backlog.py` a flood meets 2,500 that waited with a
timeout of 1.4 s. Going before the queue, 2,130 were answered, and from the backlog 623. Not charging the share for those that had
timed out still gave 623: the nearest deadline was then always too near for a trip. Now one that has used half of its timeout
goes before the queue again, which gives 2,130.

**Sharing undid pins.** A second try that needed a pin joined the next equal query, which had none, and so on while others
kept asking. In `tests/races/test_second_tries.py` the longest wait was 0.67 s. With no such joining it is 0.32 s.

## Refusals on busy cores

One campaign refused 3% of a light load. Four `storm` trials of 100 faults at once on 9 cores refused up to a fifth, with
seconds of credit unspent. The window is the measured capacity times 10 ms and two of the quickest trips. Where scheduling
slows every trip, the rate measured is only the window over the trip, so each sample shrank the next, down to 0.2 ms: one
query. The window got a floor of 5 ms, and is [now fixed](clients-spread.md).

| Refused of about 65,000 | Seeds from 652378 | From 700100 | From 700200 |
|---|---|---|---|
| Without the floor | 10,823 | 4,599 | 7,717 |
| With it | 1,825 | 3 | 1,276 |

The first column was tuned on, and its two sides also differ in the backlog's reserve. In the others, "without" is "before".
Most of what is left is at a lone gateway. In the one case that we traced it had just restarted, and met all that was resent
with no view timed.

**The budget can still refuse this load.** On these cores queries earned about 0.03 of a core, which is about what 400 a second
cost. Later, with three clusters on the same cores, one run refused 14,618 of 80,000, and in reruns the credit stood near 0.
Nine single faults then cost 1,482 and 2,066 failed queries at c5bbe94, and 1,638 and 1,856 with these changes.

## Why the campaign refuses queries

It is the budget, and not the faults. `python -m experiments.refusals TRIAL 5003 [BUDGET]` on busy cores:

| Refused of about 22,000 | Default budget | Lifted |
|---|---|---|
| `quiet`, with no fault | 20% | 0 |
| `storm`, with 140 faults | 29% | 0 |

Upkeep takes 1.5% of these 17 ms steps, so the accounts have their least, 1.8%. The writers' commands take 0.8 and frames 0.6. That
leaves queries 0.38, where 400 a second cost 0.68, or about 0.43 in the largest batches. Savings cover the gap for 10 to 30 s, and
refusals then go on to the end. Nearly all say that more is asked than can be served; 40% are the client's repeats of that.

A shortfall of a tenth refuses half of the queries, because most of an agent's cost doesn't depend on their number: 80 answers a second
were charged 0.38, and 190 were charged 0.43. Rests of 40 ms in place of 20 only put the refusals off, in one run.

## A station's kill, when credit is low

Agents are at the next station within about 20 ms, so a link held ready would save little. A trace of a 970 ms wait showed 42
second tries in the backlog 22 ms after their launch. With under 0.3 s of credit there is no slack, so they left one for every three
new queries. Of 66 kills at 400 queries a second, 10 held a query from their first 0.1 s for 280 to 760 ms, all in runs that were short of credit.

Letting the first 128 go before the queue held none for over 211 ms in 66 kills, but those runs had more credit. Choosing them by age
failed two tests of the backlog.

## A frozen station

Its agents move after 0.7 s, but a gateway checks for silence only every 0.1 s, and waits for that. At 2,500 queries a second on 7
cores the longest wait is 744 to 1,047 ms, so the target is sometimes missed.

Checking also when a node turns up at another station (3096db1) took the median of 15 freezes from 871 ms to 836. But 2 of 30 faults
of a deaf station then gave a stale reply, against none of 30 without it. That was not traced, and the change was undone.

## Long waits behind a deaf or cut station

The records of the 2.0 and 2.8 s waits are gone, and 48 faults of stations, two thirds of them beside busy loops, gave 1.4 s at
most before the changes below, apart from slow drains. With no process held up, the simulator never passed 1 s. Holding
processes up at random for up to 0.25 s showed the first two of these. The third was read from the code. Each has a test.

| Cause | Change |
|---|---|
| Each hold-up of a parent restarted its clock of silence, so that it might never notice | Only the time lost is left out |
| Each hold-up of a child, at the end of the silence, added 0.4 s | It adds as much as was lost, up to 0.4 s |
| A deaf station's roster, saying that it heard no node, counted as a sign of life. It was expected for another 0.7 s | A child with no ranks in reach is not expected |

Of about 150 such faults, 20 held a query for over 1.3 s before, and 5 after. The longest went from 1.9 to 1.6 s. That these
caused the wait behind the deaf station is inferred, not shown.

**The commands' wait had another cause.** With three clusters on 9 cores, four cuts of a station held commands for 2.2 to 2.6 s, two
before these changes and two after. In the three that we looked into, acks were prompt and steps went on, but the ranks applied
nothing for about 2 s, and then caught up slowly. One pause ended before the cut did, and one began after entries had been
applied during it. The simulator does the same when relays empty the commands' account, and `relay.md` has the cure.

Starved nodes also lost six frames running, and replies then named a healthy node as missing. A quick query is now tried for
half of its timeout, from the backlog.

## What lost

**Never refusing a query that was let in** makes every refusal instant. In the model of `tests/overload/test_admission.py`,
with `_cut` emptied, a tenfold flood's first three seconds then had a median wait of 0.8 s and a p99 of 2.1 s, against 0.03
and 0.25 s. So the cut stays, and those that it takes are refused after up to 0.2 s, or longer during a trial's rest.

**Letting modest callers wait 2 s for credit in a flood** (63ca786) was meant for the 39 beside a runaway. Traces showed that
the runaway, which must leave a reserve, gets little once it is refused. The 39 lose queries when they alone ask for about the
whole income: with no runaway, in one run, 40 clients got 88 of 106 a second.

| 100 a second beside a runaway, on shared cores | The short wait | 2 s |
|---|---|---|
| Refused or stale in `bench turns --load runaway`, six seeds | 22, 5, 0, 3, 0, 3% | 19, 5, 0, 0, 0, 37% |
| Served a second in `experiments.admission shared`, with 1,950 patches | 58, 59, 37 | 64, 59, 42 |
| The p99 of refusals there, ms | 0.6, 35, 0.7 | 302, 395, 881 |

In the first row the short wait is "before", and agents became cheaper after the third seed.
