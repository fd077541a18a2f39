# Costs that come once

## The problem

Desk in lockstep served 88, 90 and 100% of the standard load while adding 3.0 to 4.1%. We suspected the wider margin for floods, which had just been made. That was the lesser cause.

A trace of each period (`experiments/periods/sitecustomize.py`) showed one period, just as the load began, in which answers took 45 ms for the usual 6. That emptied 40 ms of savings,
and was learned as the price of a query. The rate fell to a third of the demand, and took five seconds to return. A rule against hiccups existed, but it lapsed whenever the admitted work
seemed to fill the aim, which near the budget is often. **We don't know what the 45 ms are.** No rank imported anything under load in a run of six. Our guess is a fresh virtual machine's first touch of pages.

## Options

`python -m experiments.periods.marginal` is the simulator's model of cores with Desk's costs. One stall of 0.1 s gave just what Desk had shown: 86% served, a p99 of 227 ms, and 3.6% added.
"Noisy" is 16 seeds of a host whose speed wanders and which stalls a call every two seconds. The last column is the added time in the first 10 s of answers that are three times as dear.

| Rule | Served after that stall, % | Noisy seeds served whole | Onset, % |
|---|---|---|---|
| As it was | 85.7 | 9 | 5.2 |
| A lone leap in any kind of work is shown, but cuts no rate | 100 | 10 | 5.4 |
| And the margin for floods applies only while many queries are refused | 100 | 13 | 5.5 |
| And 40 ms may be owed for good, except in a flood | 100 | 16 | 5.8 |
| The same with 80 ms | 100 | 16 | 6.3 |
| **Chosen: 40 ms may be owed before the first cut, and are then paid back** | 100 | 15 | 5.4 |

A debt that is never paid put a new overload at 5.06% over its first 20 s, so it lost.

We first told a flood's leap from a hiccup by what gateways had admitted. That needs a price, and the first period has none. Now a leap is excused for one period, and charged after all if the next leaps too.
A flood is thus met a period later, so its debt may be 6 s of the aim and not 5.

On Desk, three runs then served 100%, adding 3.9 ± 1.4, 4.0 ± 0.9 and 3.3 ± 0.7%, with p99s of 99, 63 and 44 ms. In the first the host was short of cores, and the ranks answered at every second step.

## Stolen time

The sensor took wall time beyond CPU time and the run queue for a call that blocks. On a virtual machine that includes time which the host has stolen, and the longest call of any rank sums all ranks' losses.
The stencil example was served 26 to 72% on a host that kept back 0.4 to 1.1 cores, with a status of 4.2 to 4.7 against 0.9 to 3.0 ± 3 to 5.

Such time now counts only if the thread has slept. A thread that spun for 150 s had 10 ms stolen, and seemed to block for 12 ms by the old clock and 0 by the new. **Its gain in a run is not measured,** since we can't make a host steal.
On a quiet Desk the example then served 99.2%, the rest stale, at a p99 of 1,252 ms, with a status of 3.9 against 1.0 ± 2.5. Six ranks served 100% for 150 s, with 3.8 against 4.2 ± 1.6.

## A tuned run at 4,000 queries a second

We blamed allocation for a status that was 2 points low, since `empty` and `edit` were charged 0.3 ms at most. They are now charged in full, and **the guess was wrong.**
`experiments/periods/step_parts.py` on Desk, as the ranks' mean µs a step beyond bare turns:

| Queries a second | Added, % | Status, % | Allocating | Boundary | The solver's own kernel |
|---|---|---|---|---|---|
| 400 | 3.1 ± 0.6 | 3.1 | -19 | 482 | 220 |
| 4,000 | 5.2 ± 1.1 | 3.3 | 22 | 480 | 608 |

So the kernel itself runs slower, which no clock in the library can see. `python -m experiments.periods.stranger` sends the load to a second run instead. Four bare ranks on a busy machine lost 0.6 ± 0.8 and 1.1 ± 0.8% to 2,000 a second.
The clients and the gateway are [among those neighbours](bench-neighbour.md), so we left the price of an agent's spare core alone. **The status is still two points low there.**

## Four more faults

| Fault | Before | Change | After |
|---|---|---|---|
| One user's load brought on every fourth step before any gateway was short, and so before one said whose load it was | Modest users' p99 was 2.8 and 2.2 times the calm one, beside a deep pipeline and a dear query, at 35 ms steps | A gateway says so once a user has had two thirds of the work for a second | 0.96 and 0.98, at 57 ms |
| In a step of over three times the usual length, the rate fell to that of slow views | 85% served in the model. A run of 800 ms steps, some far longer, served 89% | What has been seen to fit goes on | 100% in the model |
| A backlog of dear commands ran at full speed for a period, and then stood still | Over 12 s, in seed 7567 | It is slowed at half of the overdraft | The seed passes, with a hold of about 11 s |
| Beside orders at their most, commands had 0.43% and needed 0.5 | Acks took 8 to 14 s | They keep 0.75% | Not timed |

Our first rule for one user's load looked at a single half second, however little had been asked. A few light users are uneven by chance, so it now needs the same user twice, and a quarter of the budget.

## Overloads

Four ranks in lockstep at 25 ms, on a busy machine, for 50 s of turns each. Over 24 s the onset weighs more, and the fetch read 5.0 ± 0.8.

| Load | Queries served, % | Added, % | Status, % |
|---|---|---|---|
| `views:150` | 100 | 3.5 ± 0.6 | 4.0 |
| `fetch:150` | 100 | 4.5 ± 0.6 | 4.3 |
| `gather:150` | 100 | 3.5 ± 0.4 | 4.4 |
| `storm` | 99.8 | 4.5 ± 0.5 | 4.4 |
| `tenfold:3000` | 17 | 3.4 ± 0.7 | 3.9 |

## Spikes that began shared boundaries

On 4,096 ranks at 260 to 335 ms steps, a spare copy or a dear period had the ranks answer at every second or fourth step, for 46 periods of a gather (`experiments/periods/wide.txt`). Replies went stale or were refused.
Sharing saves only a boundary's fixed cost, and the cheapest boundary of the last eight periods bounds that. So sharing must now promise 1.5 points by that bound, or less for an added wait of under 0.15 s.
It ends once nothing is owed and the bound fits. Pairs are still tried when refusals are near.

`python -m experiments.periods.sharing` replays the trace, with a guess at the fixed part, and runs the model with four ranks to a core.

| Case | Before | After |
|---|---|---|
| Replay, nothing fixed: periods at 2 and 4 steps | 36 and 10, adding 4.5% | 0 and 0, adding 4.5% |
| Replay, 30% fixed | 24 and 18, 4.6% | 15 and 0, 4.8% |
| Replay, 60% fixed | 33 and 11, 4.7% | 27 and 0, 4.9%, with a debt that would cut the rate |
| Five sevenfold spikes of 1.25 s: samples in pairs, of 185 | 52 | 17 |
| Boundaries of 7 and 10% at 260 ms: served, % | 100 and 85.5 | The same |
| Boundaries of 8% at 100 ms: served in the first minute, % | 97.8 | **83.8** |
| Apart on a busy machine: served, %, and the median, ms | 100 at 207; 84.9 at 272 | 100 at 121; 92.6 at 144; 83.5 at 234 |
| The same runs: added, %, each about ± 2 | 3.4; 5.4 | 5.7; 4.2; 4.5 |

The bold loss seems to come from a load's first, partial period, which looks cheap and holds off every fourth step for eight periods. A flood whose cost is by the query still reaches every fourth step.

Two simpler rules lost. Sharing only while a debt grows, and until it is paid, served 60.7% of the 10% case, and kept 32 periods of the replay at four steps. Beginning at no savings, and not at a quarter, served 13 noisy seeds whole against 15.

## The same load on another run

At 4,000 queries a second, a tuned run added 5.2% while its status said 3.3%. The same load on another run on the same machine slowed a bare run by 3.3 ± 0.5% (`experiments.periods.stranger` at aecd3425). So sharing the machine, which the status can't see, costs enough to explain that gap.
