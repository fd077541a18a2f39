# Bug 426: at 25 ms steps, the standard load adds over 5%

State: partly fixed

Found by a model, timing release 8e7a9b2 and commit 39d23fa by turns on the Desk, three times each. [Performance](../../docs/performance.md) has the figures.
Five of the six new runs were over 5%, and two of the release's six, while status charged 3.1 to 3.7.

**How it was traced.** Timers went round each of the library's functions in a running Saltmarsh, with three ranks of the Desk's size on six cores of a busy machine.
At each step we took the rank that reached the reduction last, and compared its parts in steered and bare turns. That is good to about 0.2 points in a minute, where the step's own time is good to 3.

**Causes.** The profile is flat: a Python call costs 2 to 4 µs once a step has emptied the caches.

1. The fixes added about 0.1 ms to each boundary and 0.2 to each frame: samples for `close`, counts of references, a clock that opened a file in `/proc`, the mirror's copies and the sweep over them.
2. Lending, releasing and announcing edits were charged nothing, and took 0.12 ms a step. A plain `apply` and `publish` were charged 10 µs, and took 50.
3. Any income was spent on speed that nobody had asked for: a frame, or a round of answers, at every step. So the standard load ran near the income, with no room for what no clock shows.

| Change | Its gain by itself |
|---|---|
| A boundary visits only objects that a call, a habit or a changed count has stirred. One compiled call compares the counts | 0.6 ms with 200 objects, but only 10 to 20 µs with Saltmarsh's two |
| The clock keeps its file open, and a ballot asks about debt only if a command waits | 10 and 13 µs a step by the timers, and 80 µs a command |
| Lending and plain boundaries are timed | Nothing. By a count of calls, 88 to 97% are charged, where 63 to 75% were |
| With no subscriber, frames come at every step only while all work takes under half of the budget, and otherwise every 50 ms | About 0.25 ms a step, judged from a plain frame's time. Nothing where frames were too dear for each step already |
| Likewise, batches for the ranks move to 50 ms apart as all work goes from 50 to 60% of the budget | 0.9 points with the gap forced, in one pair of runs. The agent's CPU time fell by a third |

Both rules go by periods with no pause, or a benchmark's bare turns would make the load seem half as dear. A gateway tells the ranks of any query that names a step, as a subscription's do.

| One run each, % of step time | Tuned, before | After | Ordinary, before | After |
|---|---|---|---|---|
| Steering, on the last rank's path | 4.1 | 3.1 | 4.4 | 3.8 |
| Charged | 3.3 | 3.4 | 3.7 | 3.3 |
| Added | 4.1 ± 2.5 | 1.6 ± 3.4 | 8.6 ± 7.0 | 6.2 ± 4.1 |
| Served; p99 in ms | 100; 8.6 | 100; 8.1 | 100; 46 | 100; 85 |

That is `python -m bench table --case tuned --case ordinary --step-ms 25 --steady 12 --turns 50 --no-replay --nodes 1 --ranks-per-node 3 --patches 1464 --work 3.3`, with the timers in. The charge is from the steady phase, and the rest of the times from the turns.

**Found on the way.** A subscriber to the tuned case got 44 to 59% of the steps, where the release gave all. Once frames were two steps apart, most of them followed a regrid, so their mean stayed too high to go back.
Further frames are now priced as plain ones, and it got 100% beside 59.

**Cost.** With no subscriber, at steps under 50 ms and with over half of the budget in use, a reply from a frame may be 50 ms older, and one from the ranks about 40 ms slower. A new subscriber may then miss steps for its first half second.

**Wrong guesses.** Page faults were as many in bare turns. The kernel's watch on static fields took under 10 µs a step. The longer reduction cost 5 to 10 µs, and waits in the next halo exchange 30 to 60.

**A failed attempt.** The wider gap first held in overloads too, where it saves nothing, and it kept modest users waiting for 80 ms. `tests/overload/test_admission.py` caught that. It now ends as soon as savings are short or a query queues.

**Left.** The added times above prove nothing, and the ordinary case's are not under 5%. Its stencil's own CPU time was 0.2 to 1.2 ms longer in four of five steered runs of this kind, and the tuned case's never was.
So an agent on the ranks' cores probably costs their caches more than its price of 15%. Only one of those runs was clearly beyond its interval, so the price stays. That is [bug 165](bug-165-traffic-not-charged.md)'s gap, and shares its expected failure in `tests/races/test_beyond_the_budget.py`.

**Tests.** `tests/budget/test_charges.py` moves a clock at each of the library's calls, and compares that with the accounts. It leaves out the two outermost calls, which come before any clock. `tests/races/test_subscriptions.py` counts frames and answering boundaries among the real roles.

**Timed again** at f7ed6ce, by turns with the release, on the Desk. Tuned added 5.2, 4.5 and 6.7% (release 2.8, 4.6, 5.7), and ordinary 4.0, 3.1 and 4.1% (1.9, 2.5, 3.6). At 39d23fa they had added 4.6, 8.0, 6.5 and 7.7, 7.4, 5.3.

**Three more attempts failed,** each a change of one constant. They ran by turns with the unchanged code, on five cores of a machine with a load of 60 to 100:
`python -m bench versus --source . --source CHANGED -- --case tuned --step-ms 25 --steady 8 --turns 40 --no-replay --nodes 1 --ranks-per-node 2 --patches 600 --work 4.16`.

| Change | Added, % | Direct, % | Served, % | p99, ms |
|---|---|---|---|---|
| None | 5.1, 3.7, 3.2 | 4.7, 4.3, 3.9 | 100 | 10, 14, 17 |
| The ranks earn 65% of the budget, not 85 | 1.9, 4.8, 5.9 | 4.3, 4.6, 4.8 | 100, but 98 in two runs' turns | 93, 37, 48; once acks took 4.4 s |
| An agent on a spare core is charged 25%, not 5 | 6.5, 5.6, 2.7 | 5.2, 4.3, 3.8 | 88, 70, 80 | Infinite |
| None, a second series | 6.2, 6.3, 4.5, 6.2 | 4.3, 5.1, 4.2, 4.5 | 85, 100, 100, 100 | Infinite, 73, 8, 11 |
| Fresh frames 80 ms apart, not 50 | 1.9, 5.6, 8.8, 4.4 | 4.0, 4.3, 7.8, 4.5 | 100, 100, 100, 99.8 | 76, 77, 69, 77 |

Added times are good to 2 to 8 points, and direct ones mostly to 1, so a gain of half a point would not have shown. The benchmark called half of the runs unsound. Each change cost service and showed no gain, so none was kept.
Of a charge of about 4%, upkeep takes 1.3, frames 1.6, commands 0.6 and agents 0.5. So refusing queries saves little, and the direct figure is only about 0.4 above the charge. No cost was found that could be measured and charged.

**Timed a last time** at c588195: [Performance](../../docs/performance.md) has the figures. Four of the six new runs were over 5%, and one of the release's six.

**Only speed work can help** with what is left, for [bug 165](bug-165-traffic-not-charged.md)'s reason. A wider margin cost service, as the table shows.

## At four ranks a core

Earlier runs had read 5.9 ± 4.0 and 9.7 ± 2.3%, the second with no control and a budget that earned in bare turns. These are three runs of `python -m bench apart --work 2` at 94e314f6, with phases of 35, 35 and 90 s.

| Bare control, % | Planted; read | Standard load added | Status | Served, % |
|---|---|---|---|---|
| -0.4 ± 2.6 | 1.8; 4.6 ± 4.1 | 5.2 ± 1.4 | 4.5 | 67.3 |
| -0.5 ± 1.6 | 1.7; 1.3 ± 1.7 | 3.9 ± 1.2 | 4.5 | 100 |
| 1.4 ± 2.2 | 2.2; 2.5 ± 1.7 | 4.5 ± 1.4 | 4.4 | 100 |

The first run's host withheld 196 s of CPU time. So the load adds about 4.5%, as the status says, and the 9.7 is refuted. Each interval still reaches past 5, so it is not proved to be under that.
