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
