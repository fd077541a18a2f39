# One scheduler, in which nobody pays for another's request

## The problem

At 8e48277 a gateway spent shared savings. Queries and commands each had a balance, a loan and a price list, with a reserve, arrears
and an overdraft on top. Every debt was everybody's, and testers showed what that does:

| One user did this | The others got |
|---|---|
| Opened 200 connections | 34 to 61% served |
| Cancelled 1,000 schedules | No command for 53 s |
| Sent a `refine` now and then, at four ranks a core | Median acks of 6 to 25 s |
| Let a cheap view time out behind a slow one | No own view for minutes (bugs 511, 517) |

Each fix had added a rule about who may borrow. We took away the shared debt instead.

## The design

**Every charge goes on the asker's own account, and time pays accounts off in equal parts.** One inequality admits a request:

    what the connection owes + what its user owes + what everybody owes < the depth

It is the rule by which the gateway already shared its memory. One connection gets a third of the depth and one user half, and room is always left for
whoever owes little. So a modest user needs no reserve and no priority: its account is empty, and it passes.

**Debts are in seconds of income,** which is the cost over the rate at the time. We first meant to keep them in seconds of work. But the
controller may cut the rate twentyfold, and old debts would then have shut everybody out.

**There are three ledgers.** Prompt work is paid first. Subscriptions, gathers' pins and queries that a fault held up are *patient*. Work over 20 ms is *dear*.
Each of the last two has a floor of a sixth. With equal shares in place of that order, one dear query would have held a standard load to half the rate.

**Queries and commands have a scheduler each.** A reported second of a query costs the step between 0.02 and 4 s, and one of a receipt between 1 and 4.
With one rate, a storm of commands would have cut a tuned run's queries to nothing.

**Income follows the ranks' clock,** and may run one period ahead of it so that it comes evenly. The instrument's bare turns then earn nothing.

**Costs are facts.** An agent reports what a view took even when it gives the view up, and a gateway listens for the cost of a query that has timed out.
The time that the ranks measure for a period's commands is divided between their receipts.

## What we tried

Figures are from [the model of cores](simulated-cores.md) unless they say otherwise.

| Attempt | Result |
|---|---|
| Scale receipts by a slow running ratio to the measured total | A storm added 5.0 to 5.1%, and 35% in its first second. One rank's own output made a `set` dear for 31 s |
| Divide each period's measured time between its receipts, and earn on the solver's own time | 4.6%, and the output is charged to nobody. **Kept** |
| Learn from every receipt | One frozen rank showed in 22 receipts of a step, and locked a user out for 85 s. Only a step's first of a kind now teaches |
| Forget a weight that the measure refutes | The kind was then untimed for ever, and a 0.5 s handler took 88% of the time. The weight is now replaced |
| Two open calls of an untimed handler | A frozen run acked 2 of 200. Six, and 120 more while something else holds commands up |
| Open calls up to twice the last batch | Acks waited 0.2 s behind a silent station. Eight steps' worth was **kept** |
| Let the ranks hold acked commands whenever commands are over their rate | The gateway goes on spending that rate, so the backlog never went: modest users' confirmations took 7 to 16 s. Ranks now hold only far beyond what gateways allow |
| Each gateway spends the whole background rate | Dear views through three gateways added 8.2%. With a third each, 4.7% |
| Any number of a user's dear queries in flight | 13 of 30 ms came at one boundary. One at a time was **kept** |
| The three-term rule for the agents' window too | A user with 100 connections was served 633 times, and one with a single connection 369. The window now counts users alone |
| Shed whenever the user goes on queueing | A burst of 39 modest connections beside their user's runaway lost 30. Only a connection's own arrivals count now, or a crowd's |
| A user's connections in plain rotation | Beside 100 of its own user's, one that asked for half an equal part was refused now and then. The one that has lately had fewest now goes first |
| Judge growth by a fading count | A burst was shed 0.2 s after its end. A plain difference over 0.1 s was **kept** |
| Stop shedding once the backlog stops growing | Refused clients hold off, and what was queued then waited 0.8 s on a slow link |
| The ranks answer at every other step under pressure | A modest user's p99 went from 0.13 to 0.27 s. Now the gateway spaces out only the batches of users who are short |

We guessed that fewer batches would make four ranks a core fit. They don't. On two nodes in network namespaces, with the budget lifted and one 8 s run each:

| Batches a step from each gateway | 1 | 4 | 16 |
|---|---|---|---|
| The agents' share, % | 3.2 | 3.3 | 4.3 |
| The ranks' answers, % | 2.2 | 2.0 | 2.4 |
| Query p99, ms | 231 | 193 | 180 |

We kept four, and dropped the 50 ms gap between batches.

What does help at the real budget is to leave whole boundaries empty, since refusing queries saves none of a boundary's fixed cost. A user who is short now has
queries sent once in one or two of the ranks' periods, at moments that all gateways share. These are single runs of the same test on a busy machine, while the work was still too dear to fit:

| Longest gap | 0.1 s | One period, 0.27 s | Two periods |
|---|---|---|---|
| Ordinary: served, % | 38 | 61 | 77 |
| Tuned, which had fallen into the boundary lane | 24 | 26 | 49 |

## On real processes

`python -m bench.fairness --seconds 7`, and the same with `--tuned --ranks-per-node 1 --patches 976`, on 8 cores of a busy machine, with steps of 24 and 32 ms. Each is one run.
Ten modest users were served 100% in every row. The aim was a p99 of at most twice the calm one.

| One other user has | Ordinary: p99, ms | Tuned: p99, ms |
|---|---|---|
| Nothing | 62 | 3.8 |
| 200 connections asking for windows | 91 | **13.7** |
| 64 windows in flight | 72 | **9.7** |
| A window of 16 MB, again and again | 62 | **9.8** |
| A storm of writes | 76 | **11.3** |
| 1,000 schedules, loaded in about 2 s and cancelled in 2 | **195** | **11.8** |

Those in bold miss the aim. A tuned run's budget lets the other user have over 4,000 windows a second, so modest queries probably wait for the gateway's one core. We did not profile that, nor the ordinary run's schedules.
Status read 7 to 9% after the schedules, since a user may run 0.5 s ahead with them.

| Change | Before | After |
|---|---|---|
| A busy user's window shrinks while others ask. Tuned, 200 connections: p99, ms | 80 | 14 |
| A client has 128 commands in flight, not 256. Tuned, schedules: others' ack p99, ms | 112 | 41 and 8 |
| Schedules are counted at 0.2 ms or more when they are spread over steps. Tuned: p99, ms. Other changes came between these runs | 112 | 12 |

## What no rule closes

A scheduled action must run at its moment, and nothing tells a quick handler from a slow one before its first call. So a series of a slow, untimed handler
exceeds the budget (bug 153). Refusing series of untimed handlers would close that, but a gateway forgets its weights when it restarts, and released programs schedule such series.
The time is charged to the series' user.

The log has one order. So others' commands apply behind a user's open ones, which is up to eight steps.

A burst may run ahead of the budget. At the onset of an overload that is 0.1 to 0.5 s of step time for each gateway. The margin under the budget makes up at most 0.6 s a minute.

## A newcomer in its own user's crowd

With the reserve gone, a connection gets only an equal part of its user's part, so 11 older cases pass only if the newcomer has a token of its own.
We tried to win them back with no reserve, by treating connections that were refused in the last 5 s as pressing. Each rule traded one case for another, so none was kept.

| Rule | Of 120 cases, with those 11 in their old form |
|---|---|
| Pressing connections share one account | 7 fail. A stream of new connections starves that account, which gets one connection's part |
| They count as holding a third of the depth | At least 4 fail. Their own holdings no longer tell them apart, so dear queries take 82% beside cheap ones |
| They also answer for part of what the user's others hold (`experiments/pressing_connections.patch`) | 7 fail. A crowd that joins waits 0.4 s while the account drains |

A burst of a whole second's income, beside a crowd with the same token, needs something put by for it, which is a reserve. The manual says to give each person a token.
