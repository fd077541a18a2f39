# The full-size run, with a cadence

## The questions, written before the runs

[Wide failed](where-the-time-goes.md) because most of steering's cost is fixed for each boundary, so that refusing queries saved nothing. The ranks can now steer at only every few steps.

1. **Row.** Does the cadence serve the whole standard load within 5% between real machines, and does the status tell the truth while the ranks rest? The last runs had no baseline on the same hosts, so release f1502234 and the commit before the cadence run on the same machines.
   One machine can't say, since it has neither tunnels nor unlike hosts.
2. **Wide,** if Row passes. Does the same hold at 4,096 ranks, where a burst of replies is several times larger? How soon does service return after faults, and how long does a gather of 20 GB take?
3. **Row, again.** Does the second form of the cadence stay short by turns? And what do answers in the reduction's wait gain where hosts take turns at being last, which the rehearsal's one slow node can't show?
4. **Wide, although Row has passed only in one steady phase.** Row's ranks each hold sixteen times as many of a query's samples, so its cost is mostly marginal, where Wide's was mostly fixed. So Row can't say what the cadence gains at full size.
5. **Wide, a second time.** What do the final rules gain over no cadence on the same hosts? Does a run with longer steps, or a tuned one, keep all four promises? On whichever serves its load, how soon does service return after faults, and does a gather of 20 GB finish?
6. **Row, a third time.** The final rules beside release f1502234 and the commit before the cadence, on the same hosts.

**The full-size run failed in every form that we tried.** The cadence made acks and typical replies quicker there, and served no more. Full, on 1,000 machines, was not run, because Wide has not passed.

## The runs

Each row is one phase of one run, under the standard load with four ranks a core. A group shared its hosts. No answer was wrong by its witness fields, though about a fifth can be checked only weakly without a replay.
[The cadence's page](cadence.md#on-real-machines) has the runs of its first three forms, on Row and on Wide.

```sh
python -m bench stage --ranks-per-node 4 --work 2 --run ordinary=turns/150                                # Row
python -m bench stage --work 4 --run ordinary=turns/170                                                   # Wide
python -m bench stage --work 4 --run tuned=turns/120,upheavals/30,faults,standard/30,whole-gather/60      # Wide, tuned
```

| Hosts | Commit | Step, ms | Served, % | Median of all; p99 of those served, ms | Added, % | Status | Ack p99, ms |
|---|---|---|---|---|---|---|---|
| Row, the first | f1502234 | 224 | 99.7, and 35 commands refused | 259; 636 | 10.9 ± 5.1 | 6.6 | Infinite |
| | e73718b6, with no cadence | 215 | 86.2 | 476; 1,244 | 4.5 ± 3.0 | 5.3 | 62 |
| Row, the third | f1502234 | 256 | 57.3 | 1,439; 2,035 | 10.1 ± 5.6 | 6.7 | Infinite |
| | fced0c92 | 262 | 60.2 | 1,153; 1,910 | 2.0 ± 2.6 | 4.7 | 52 |
| | The same, with `--work 5` | 503 | 100 | 466; 1,290 | 5.8 ± 2.0 | 4.9 | 101 |
| Wide, the second | e73718b6 | 1,170 | 78.7 | 2,133; 4,173 | 5.2 ± 2.8 | 8.4 | 2,489 |
| | fced0c92 | 1,105 | 78.9 | 1,393; 5,262 | 5.5 ± 2.4 | 7.9 | 583 |
| | The same, tuned | 972 | 76.1 | 2,219; 4,909 | 7.6 ± 4.0 | 4.6 | 544 |
| | While regrids move 300,000 patches | 1,019 | 98.4 | 1,671; 3,006 | | 4.0 | 283 |
| | Among ten kills and freezes | 993 | 83.2 | 2,206; 4,652 | | 4.9 | 1,995 |
| | With a station cut off for 5 s, and then a gateway's power loss | 1,062 | 99.3 | 1,805; 4,440 | | 3.9 | 682 |
| | Beside a gather of 20 GB, with that gateway still down | 989 | 46.6 | Infinite; 4,112 | | 8.6 | 405 |

Rows by turns from 0fee0bf8 on give a query 5 s of the load's clock. Earlier ones gave it 5 s of the wall clock and one turn, which is about half as much. That favours the later rows where waits pass 2.5 s.

- **The hosts matter more than our changes.** The same `--work 4` gave steps of 620 ms on Wide's first hosts, with 91% served, and 1,100 ms on its second.
- **The tuned run kept no frames for most of its time,** so its ranks answered at boundaries, as an ordinary run's do. We have not traced why it left them. We had expected it to pass.
- **Faults were not got over in a second.** After eight of the ten, some query still failed 9 or 10 s later. Faults came 6 s apart, and some queries failed before the first, so that only bounds the time.
  A frozen station cost the most: 1,272 of 2,119 queries. A killed gateway cost 52 of 2,417, and a frozen member of the log none.
- **The gather delivered nothing** in its phase, and we don't know why. I fetched every machine's logs at once, which left the client's share over the limit, and gave the cluster back before I read that.
  So the client's records of these hosts are lost, and the figures here are from what it had printed. On Row, a gather of 1.3 GB took 18 and 26 s.

## Where the time goes

This is Wide at fced0c92, with the ordinary solver. [The first such table](where-the-time-goes.md#how-it-is-measured) says how it is measured, and how the limits are counted.

| When each phase had finished, ms after the release | Bare: half of the machines | 90% | The last | Steered: half | 90% | The last |
|---|---|---|---|---|---|---|
| The rest of `end_step` | 14 | 38 | 168 | 25 | 80 | 317 |
| The halo exchange | 51 | 119 | 300 | 75 | 172 | 413 |
| The stencil | 284 | 440 | 1,007 | 295 | 456 | 1,033 |
| The regrid, if one was due | 499 | 629 | 1,092 | 521 | 657 | 1,132 |
| `end_step` up to the reduction | 499 | 629 | 1,092 | 522 | 659 | 1,134 |
| The reduction | 1,115 | 1,139 | 1,255 | 1,159 | 1,186 | 1,292 |

| ms of a core in a step | The first 90%: bare | Steered | The last machine: bare | Steered |
|---|---|---|---|---|
| Computing in the solver | 240 | 240 | 358 | 356 |
| Computing in `end_step`, for four ranks | 0.7 | **9.5** | 1.0 | **19.2** |
| Computing in the agent | 0.5 | 1.2 | 0.6 | 1.6 |
| Sending and receiving | 9 | 10 | Not resolved | Not resolved |
| On disk | 0 | 0 | 0 | 0 |
| Kept back by the host | 24 | 25 | 500 | 524 |
| Waiting for other ranks | 827 | 856 | 318 | 325 |

The long tail, from 90% to the last arrival, is 463 ms of a bare step and 475 of a steered one. One host was last in 47% of the steps, and lost nearly half of its time to other guests.
A typical query that was answered waited 692 ms for the next boundary, 87 for later ones, and 329 to return. The slowest 1% waited 655, 4,364 and 623. The hardware needs about 0.9% of the step, and the wait for one boundary plus 60 ms.

## What stands in the way

1. **Each request costs every rank something, in cold Python.** A command takes about 150 µs of a rank that it misses, and every query that reaches a node is looked at by its ranks. A typical core spends 9 ms on that beside 240 in the solver, which is 3.7% before any host is slow.
   Longer steps help less than I thought, since they bring more requests each. A cadence of three saves a third, and [answering in the reduction's wait](answers-in-the-wait.md) a quarter. Neither is enough alone, and they were not tried together.
   The design that is left keeps a rank out of Python unless a request touches it. Native code would take in entries, test boxes and write receipts.
2. **The cadence is capped by the links.** The standard load returns about 45 MB/s, and these links carry about twice that. So the replies of k steps take about 0.45 k steps to return, and go stale from about the third.
3. **The status is the sum of the worst rank's costs, so on hosts that stall it can read high.** It said 7.9 and 8.4 where the turns measured 5.5 and 5.2, and a fifth of the load was refused for that. With a cadence it also read low: 3.6 for 6.4, and 4.6 for 7.6. Those intervals are all 2 to 4 points wide.

## Ten times the size

This is on paper. With 40,000 ranks and the same load, each rank's work for commands stays the same, since every rank takes every entry, and its work for queries falls a little. The step would be set by the worst of ten times as many cores, so the factor by which a slow host multiplies that work would grow.
A query over the whole domain has a piece from every node. A gateway would then merge the parts of over 300 stations in one process, so the tree would need another level. With ten times the load too, replies come to 450 MB/s, and a gateway, at 2 ms of CPU a query, would be needed for each 400 queries a second.

## Wrong guesses

- That nearly all of the cost was fixed. I took that from one overloaded phase, in which refusals had not lowered the status. The old rules were then already answering at only every second step.
- That a longer step or a tuned solver would pass, and give a clean run on which to time the faults.
