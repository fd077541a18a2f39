# Where the time goes between machines

## The questions, written before the runs

On [Row](row.md) the standard load added 17% to a step, while the status said 5.7 and no rehearsal on one machine added more than 5. Nothing recorded what each machine did within a step, so the cause was guessed.
A stage now notes that ([bench/timeline](../bench/timeline)).

1. **Row, 64 machines of one core.** Which phase grows in a steered step, on which machine, and is that CPU time of the ranks, of the agent or of the network, or a wait? One machine has no tunnels and no unlike hosts, so it can't say.
2. **Wide, 128 machines of eight cores.** How far is the full-size run from the hardware's limit, and is it the same cause there?

## How it is measured

Every rank notes the clock and its CPU time at the end of each phase of a step, and one rank of each machine reads the kernel's counts of idle, stolen and disk time, the agent's CPU time, and the bytes and packets.
That happens in bare turns too, so a steered step can be set beside a bare one of the same minute. A step runs from one release by the reduction to the next. Figures are means over steps, and a quarter of the steps regrid.
"Network" is what is left of a core's time: the tunnel and the kernel's work for it. On a machine that loses much time it comes out negative, because the ranks' CPU clocks then count some stolen time too.

Both runs are of commit f2e7d18b, whose `src/` is that of 05b33ddc. Each is one run, and no answer was wrong by its witness fields.

```sh
python -m bench stage --ranks-per-node 4 --work 2 --run ordinary=turns/120,turns-queries/90    # Row, 9 core-hours
python -m bench stage --work 1 --run ordinary=turns/110,standard:1600/12                       # Wide, 132 core-hours
```

## Before the changes: the main job at full size

Wide has 4,096 ranks and 2 million patches on 128 virtual machines of eight cores. **It failed: 61% of the standard load was served.**

| | Measured | The limit | How the limit is counted |
|---|---|---|---|
| Added to a step of 389 ms | 12.3 ± 3.8%, or 8.1 ± 6.3 without the correction for uneven stencils. The status said 6.2 | 0.9% | The busiest core must read 55,000 cache lines in a step of 230 ms, at 8 ns each, which is 0.2%. The busiest machine must send 10 MB/s at 3 CPU s/GB, and take four batches a step, which is 0.45% of each of its eight cores. A host that is four times slower has at most that for its own, smaller share |
| A typical query | 1,024 ms, of those that were answered | 215 ms | The wait for the next boundary, drawn from this run's bare steps, has a median of 195 ms. Bare relays with the same bytes need 20 more |
| The slowest 1% | 3,630 ms, of those that were answered | 770 ms | The same wait's slowest 1% average 706 ms, since a regrid takes up to 842. The relays' p99 is 63 |
| An ack: median; p99 | 18; 1,157 ms | 6 ms | Two round trips and a sync |

| When each phase had finished, ms after the release | Bare: half of the machines | 90% | The last | Steered: half | 90% | The last |
|---|---|---|---|---|---|---|
| The rest of `end_step`: commands' outcomes, and answers | 14 | 30 | 119 | 20 | 45 | 157 |
| The halo exchange | 41 | 85 | 190 | 49 | 107 | 230 |
| The stencil | 82 | 128 | 309 | 89 | 143 | 330 |
| The regrid, if one was due | 177 | 222 | 379 | 185 | 235 | 403 |
| `end_step` up to the reduction: writes, and the ballot | 177 | 222 | 380 | 185 | 236 | 405 |
| The reduction | 402 | 418 | 503 | 430 | 447 | 524 |

**The long tail, from 90% to the last arrival at the reduction, is 158 ms of a bare step and 169 of a steered one.**

| ms of a core in a step | The first 90%: bare | Steered | The last machine: bare | Steered |
|---|---|---|---|---|
| Computing in the solver | 66.6 | 66.1 | 115.6 | 117.4 |
| Computing in `end_step`, for four ranks | 0.7 | **6.6** | 1.2 | **14.7** |
| Computing in the agent | 0.2 | 0.5 | 0.3 | 0.8 |
| Sending and receiving | 4.6 | 4.7 | Not resolved | Not resolved |
| On disk | 0 | 0 | 0 | 0 |
| Kept back by the host | 7.9 | 8.5 | 186 | 208 |
| Waiting for other ranks | 308 | 327 | 113 | 108 |
| kB that the machine sent | 870 | 968 | 851 | 1,204 |

| Where a query waited, ms | Typical | The slowest 1% |
|---|---|---|
| For the next boundary | 252 | 171 |
| For later boundaries, held back by the budget | **602** | **3,248** |
| From its boundary to the client | 170 | 208 |

**Why the last were last: a slower machine.** One host was last in 65% of the steps. It lost 51% of its time to other guests, where the median lost 2%, and its stencils took 1.8 times the median's CPU time.
It had no more work than the rest, and no fault.

Row agrees, at 240 ms steps. There three hosts of 64 were last in 60 to 75% of the steps. Steering took 7.9 ms of the last core in the ranks, 1.8 in the agent and about 3 in the tunnel, which is 5% of the step.
Queries alone were served whole, with a p99 of 577 ms, and added 6.0 ± 3.6%. The standard load read 0.5 ± 3.7% with a status of 4.5, and yet 2.5% of it was refused or stale, and its slowest 1% waited 2.7 s for later boundaries.

## What that says

- **The machines that count are busy, so give each rank less to do.** A rank spends 1.5 ms on a steered boundary, and nearly the same on every machine: the tenth and ninetieth percentiles are 1.2 and 1.7.
  A typical rank holds nothing of nine queries in ten, or of any command. So the cost is fixed work, and looking at what is not the rank's own. The slowest host multiplies it by four ranks, by its slow CPU and by its lost time.
- **Refusing saved almost nothing.** Offered 400 queries a second, Wide served 243 with a status of 6.2. Offered 1,600, it served 787 with a status of 6.6. Ballots and commands were 4.2 of the 6.2.
- **I guessed wrongly that the tunnels were the hidden cost.** They add 3 to 5 ms to Row's last core, and nothing that can be seen on Wide, where a machine sends only a tenth more than its solver does.
  Nor does the solver's reduction wait behind answers: from the last arrival to the median release took 23 ms bare and 25 steered.
- **The hot places don't set the step.** The machine that sends most is not the last one, and has 300 ms of slack.
- A query's return takes 170 ms, against the relays' 20 to 63. The slowest machine alone accounts for much of that, since its ranks leave the reduction up to 119 ms late even in a bare step.

One design was weighed and left: answering while the reduction is under way. It would hide up to 23 ms here, but only because these links are slow, and ranks inside a reduction tree would pass their parts on late.

## After the changes

The question, written before the runs: the ranks now end most steps by a short way, and the budget holds queries back only where that saves time. Do Row and then Wide serve the whole load within 5%? At steps of a second, does Row answer during the step by default?

Between the first runs and these came [the short way through a step](short-way.md), [fewer wakes](fewer-wakes.md) and [the queries' account](one-account.md). Each borrowing gets other hosts, and **these were worse**,
so the runs don't show what the changes gained. I should have run the old commit on the same machines. No answer was wrong by its witness fields.

### Row, at c250a085

| Phase | Step, ms | Served, % | Median; p99 of those served, ms | Added, % | Status, % | Ack p99 |
|---|---|---|---|---|---|---|
| 180 s of turns, with `--work 2` | 296 | 95.6 | 544; 1,406 | 6.3 ± 3.3 | 4.5 | 317 |
| 150 s of turns, with `--work 10` | 1,005 | 99.5 | 932; 3,777 | 9.9 ± 4.9 | 4.6 | 296 |
| The next 30 s, steady | 908 | 100 | 468; 1,421 | | 4.2 | 81 |

The median host lost 2.5% of its time, where it had lost 0.7, and its stencils took a quarter longer. A typical core spent 5.1 ms in `end_step` over bare, where it had spent 5.4 on fewer queries. The last machine was whichever lost time in that step.
The budget held the typical query for a later boundary at a mean status of 4.5. In the steady phase frames were tried and then left, although all was served. Both rules were changed after this run, and Row was not run again.

### Wide, at 78ad3cb5

**It failed again: 58.5% was served, and steering added 9.7 ± 2.9%.** The status said 10.6, so it is now true between machines, and it stayed over the budget for the whole 200 s while work was admitted. The run cost 210 core-hours.

| | Measured | The limit, counted as above |
|---|---|---|
| Added to a step of 504 ms | 9.7 ± 2.9%. The status had 2.6 for ballots, 3.4 for commands, 3.3 for answers and 1.4 for agents | 0.9% |
| A typical query, of those answered | 1,210 ms: 337 for the next boundary, 590 for later ones, and 283 to return | 275 ms |
| The slowest 1% of those | 4,020 ms: 366, 3,177 and 478 | 1,180 ms, since a regrid took up to 1,300 |
| An ack: median; p99 | 38; 6,681 ms | 6 ms |

| When each phase had finished, ms after the release | Bare: half of the machines | 90% | The last | Steered: half | 90% | The last |
|---|---|---|---|---|---|---|
| The rest of `end_step` | 18 | 52 | 170 | 26 | 87 | 250 |
| The halo exchange | 63 | 142 | 262 | 83 | 174 | 318 |
| The stencil | 107 | 206 | 409 | 121 | 229 | 451 |
| The regrid, if one was due | 226 | 319 | 500 | 249 | 348 | 549 |
| `end_step` up to the reduction | 226 | 319 | 500 | 250 | 349 | 551 |
| The reduction | 528 | 562 | 680 | 584 | 618 | 735 |

| ms of a core in a step | The first 90%: bare | Steered | The last machine: bare | Steered |
|---|---|---|---|---|
| Computing in the solver | 77 | 77 | 148 | 150 |
| Computing in `end_step`, for four ranks | 0.7 | **6.6** | 1.1 | **12.6** |
| Computing in the agent | 0.3 | 0.5 | 0.5 | 1.0 |
| Sending and receiving | 2.9 | 3.7 | Not resolved | Not resolved |
| On disk | 0 | 0 | 0 | 0 |
| Kept back by the host | 26 | 28 | 269 | 297 |
| Waiting for other ranks | 404 | 447 | 141 | 160 |

The long tail is 181 ms of a bare step and 202 of a steered one. The last were again slower machines, but now many took turns: a tenth of the hosts lost over 17% of their time, the worst lost 39%, and none was last in more than 22% of the steps.

The other phases ran on the same overloaded budget, so they say nothing about how soon service returns. They do check the first three promises at full size.

| Phase | Served, % | Status, % | Answers checked, none wrong | Commands |
|---|---|---|---|---|
| The turns | 58.5 | 10.6 | 24,808 | 412 |
| Regrids that move 300,000 patches | 41.7 | 16.9 | 4,764 | 105 |
| Ten kills and freezes: gateways, stations, agents, a cell, log members and a node | 57.9 | 11.7 | 17,111 | 286, of which some were refused |
| A station cut off for 5 s, and then a gateway's machine losing power | 75.8 | 6.7 | 11,966 | 147 |

A sixth of those answers can be checked only weakly without a replay. The 20 GB gather was begun, and I ended it after half a minute, when all that the client received came to 25 MB/s.

## What stands in the way

**On these hosts a millisecond of a rank's CPU time costs the step 36 ms.** A typical rank spent 1.5 ms, and the step grew by 53. Four ranks share a core, the last machine's CPU is half as quick, and its host kept that core back for about two thirds of the time that it wanted to run.
Those factors make about 24, and the last machine's mean hides its worst core. For 5%, a rank may then spend 0.7 ms on a step, whatever the step holds. Ballots and commands alone take more than that, so no refusal of queries can bring it there.
On the first run's hosts the factor was 17, and [on quiet ones](wide-and-full.md) an earlier commit served everything with 5.3 ± 2.8%.

Making cold Python shorter gave a seventh, and [has little left to give](short-way.md#what-stands-in-the-way). So the work has to leave the critical path, or happen at fewer steps. Neither of these has been built:

1. **Answer while the reduction is under way.** I dismissed this above, too soon. Of the 7.2 ms that a core spends in `end_step`, 4.5 come after the release, where they delay every rank, whichever turns out to be last.
   The reduction itself takes 28 to 33 ms from the last arrival, and every other rank waits for hundreds. Ranks would answer what they have, and the ballot would say which of those answers count. Ranks that share the last core would have to wait a little first, or they would delay the last one.
   It could save three fifths of the cost, and would shorten the return too. It needs a reduction that doesn't block.
2. **Take a ballot at fewer steps when the budget is overdrawn.** Ballots took 2.6 points, and were never shed. That would keep the 5% at the price of later replies, which is what the fourth promise says.

Full was not run, since Wide has not passed.
