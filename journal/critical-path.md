# What the sensor missed, and what the controller let through

## The problem

At 81f3c168 lockstep added 5.3 to 6.5% under the standard load and 7.7 under ten times that, with the status 1 to 3 points low. The stencil example, which has no reduction, added 8 to 15%.
We had blamed cold caches, wakes and the network, and kept a margin for them. The causes were in the sensor's arithmetic and in the controller.

Unless they say Desk, real runs are on six cores of a busy machine, one run each, with 95% intervals. "The model" is [the simulator's model of cores](simulated-cores.md).

## Delays that neighbours inherit

We wrapped Saltmarsh's phases in timers on every rank, and followed the last rank through steered and bare turns. For four ranks in lockstep at 25 ms, in ms a step:

| The last rank loses | In the library's calls | In the halos | In the stencil | In the reduction | In all |
|---|---|---|---|---|---|
| | 0.37 | 0.00 | 0.45 | 0.07 | 0.88 |
| The most that any rank had | 0.38 | | 0.53, waiting for its core | | |

So the step loses the *sum of two maxima*, since the halo exchange lies between them. The sensor took the maximum of the sums, and then took off slack that wasn't there:
a rank that waited for a late neighbour's halo voted that wait as its own work. The part that counted regardless, 8 over the number of ranks, hid this in small runs and vanished in large ones.

The rule is now that only a wait which *remains* at the reduction is slack. It has no constant. Both rules, worked out from the same traces, in ms a step:

| Run | Truth | Old | Old, as at 128 ranks | New |
|---|---|---|---|---|
| Four ranks in lockstep | 0.88 | 1.02 | 0.63 | 1.02 |
| Four with slack | 0.91 | 1.12 | 0.66 | 0.91 |
| Sixteen on four cores | 3.1; 3.4 ± 1.0 by the instrument | 3.04 | 2.15 | 3.68 |
| The same in network namespaces | 4.4; 5.1 ± 1.0 | 4.68 | 3.47 | 5.51 |

The fourth column's shortfall of a third is what Small had shown, 3.0 against 4.6, and we had put down to its tunnels. **The network's own CPU time is still not counted.**
Ticks in `/proc/stat` are too coarse to tell it from the solver's traffic, by our estimate, and this kernel has no `/proc/schedstat`. Nothing was built for it.

Two things remain unseen. A reduction with the ballot's words takes about 0.05 ms longer than the solver's own, and 4 ms longer where 16 spinning ranks had to share their cores with other programs.
And on Desk, 4,000 queries a second added 8.1 ± 0.9% to a tuned run whose status was 4.6. That load [slows a run that it never touches](bench-neighbour.md) by as much, but the control was not repeated.

## Stalls among a thousand cores

On 128 machines that rule read 7% and served 11%. About ten hosts lost a core for 5 to 40 ms at random. One of them was nearly always last, and its longest call, 14 ms, was such a stall.
The median core paid 3 ms, and the last core 7. Whether neighbours inherit those stalls could not be told from the trace, so that run's truth is unknown. Readings, in ms a step:

| Rule | That trace | Modelled stalls: truth 5.7 | A moving hot spot: 3.7 | Rare large bursts: 3.0 | Lockstep's trace: 4.4 |
|---|---|---|---|---|---|
| As above | 16.4 | 21.9 | 4.3 | 3.4 | 4.3 |
| Only what made the last rank last | 5.5 | 5.7 | 0.3 | 0.3 | 3.1 |
| Usual calls for the node; a rank's own, less twice its wait | 10.0 | 11.0 | 2.9 | 2.5 | 4.3 |
| **Usual calls, unless they pass twice the node's usual slack** | 8.4 | 6.2 | 4.3 | 3.0 | 4.3 |

A single sick host that is always last has no slack, so its stalls still count in full.

## Solvers with no reduction

| Cause | Evidence | Change |
|---|---|---|
| Any lead over the last rank was taken for slack | In the model, a chain of twelve hit at a new rank in each step added 6.5% and showed 0.4, by the rule as it was for many ranks | Only half of a lead counts, and only beyond twice the greatest delay. That chain adds 2.4% and shows 3.9 |
| The instrument went by rank 0, which runs ahead in bare turns | On Desk 6.7% by rank 0, and 3.3 ± 1.9 by the last rank | It goes by the last, in turns of 1 s |
| Each write was a barrier | With 16 noisy ranks, the five steps after one took 11 ms more | The example vouches for its writes |
| One period of blocking ballots was held against the next, so spans cycled through 0, 1 and 2 | The model's median wait was 0.12 s | That is forgotten, and tried more rarely: 0.06 s |
| The timetable took every answer for late, and gave up at spans over 1 | From reading | The ranks tell it their stride and lag |

With no credit for leads at all, the model's uneven and moody chains were served 38 and 40% while adding under 1%. With it both are served 100%, adding 2.1 and 1.7. **Status is then 2 points high.**
Leads are timed from the last ballot that blocked, since one machine's fast clock would otherwise hide all the others.

## The onset of an overload

The rate rested at ten times what fitted, gateways may run 1.5 s ahead at that rate, and nothing was paid back. The model, with about 170 queries a second fitting:

| 1,000 a second; added, % | First 2 s | First 20 s | Lasting |
|---|---|---|---|
| Before | 19.9 | 6.2 | 4.7 |
| Queries owe what they take beyond their aim | 16.2 | 5.2 | 4.4 |
| And while gateways are short, that counts 15% more | 16.3 | 4.9 | 4.0 |

**A wrong turn** was to let the rate rest near what seemed to fit. Under a light load the fixed costs make each query seem dear, and a load that fitted was then refused for over 15 s.

## The cliff

With a true sensor and the old margin, Desk lockstep served 56% while adding 3.1%. Refusing half of the queries had saved about half a point, and each cut made the rest seem dearer.
So the margin for each ballot fell from 0.15 ms to 0.02, the rate rises while queries have savings, and a cut no longer brings on the next. Before anything is refused, the ranks answer at every other step.

| The model, with 3.5 ms of fixed cost at each boundary: served, % | 600 a second | 700 |
|---|---|---|
| At every step, before cuts were kept from compounding | 78 | 65 |
| In pairs of steps | 100 | 96 |

Pairs [had lost before](measured-budget.md#refusing-saves-little), since they double modest users' waits beside a flood. Ending them after 3 s of shortage, or at a deep debt, halved the service of a load that was just beyond them, with no way back.
Only gateways know whether there is a modest user to protect, so their batches now say that.

Where the fixed cost alone was 7% of a 260 ms step, pairs still served only 22% in the model, and at 10% the run added 10.2. Going on to every fourth step served 93 and 74% over the first 40 s, adding 4.4.

A gather's pace had a floor, so that slow views could not stop it. With many nodes, each holding up other steps, that floor is several times its part. The two are now measured apart.

Where ranks share cores, the agent chose among them by differences in slack that were noise. Ignoring those, with visits of 0.5 ms, cut its share from 2.6% to 1.9. Shorter visits and half the slack gave 2.2.

## Commands on 4,096 ranks

Small writes were refused there as "dear, at about 2076 ms". That was no learned weight, but the first guess, which counted all of a region's finest cells and not one rank's.
Each refine's handler also took a reduction of 20 to 50 ms, so a solver may now vouch for a handler.

## Fairness in a tuned run

`python -m bench.fairness --tuned --nodes 1 --ranks-per-node 1 --patches 488 --seconds 5`. Modest users' p99, as a multiple of the calm 4 ms. All were served.

| Beside | 200 connections | 1,000 schedules | A storm of writes |
|---|---|---|---|
| Before | 5.1 | 5.0 | 6.3 |
| A busy user's window shrinks with the sixth power, not the square | 1.5 | | |
| Each user gets 0.2 ms of each pass of the gateway's loop | 2.0 | 2.3; 2.2 | 2.2 |
| Commands that go together share one check of their token | | 1.8; 1.8 | 2.0 |

In an ordinary run at 30 ms steps they were 2.05 beside 200 connections, 1.55 beside a dear query and 1.05 beside schedules. The slow ones come in a flood's first 0.3 s.
Limiting one user's work to half a step took that from 2.4 to 2.0, and was dropped, since it would cap large runs.

## The trial `abacus-timers`

It was a collapse. Its WebSocket clients repeat each command until the answer is final, and a gateway never refused one for good. So their backlog grew without end, its repeats took all of
the gateway's core, and the trial ran for 288 s, which made the backlog longer still. The oldest of such a backlog are now refused for good. Seed 943300 had 2,363 violations, and then none, in 67 s. Seeds 473036 and 538342 passed too.
The simulator showed no unfairness between clients that pipeline and those that don't, with or without this.
