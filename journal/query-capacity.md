# Overload lowered what a gateway served

**Problem.** On tuned Desk, 8,000 queries a second were served at 2,000, with a p99 of 4.7 s and acks of 0.5 s. At 4,000, 89% were served
([the rows](desk-results.md)). In both the gateway's core was full, and in the first the agents were nearly idle.

`python experiments/query/capacity.py` has Desk's mesh, nodes and replies on six cores, since its water stands still. With `LEAN=1` its two
load processes can outrun the gateway. The machine had 32 cores, and a load of 5 to 30.

## Refusing cost too much

Two runs of each in turn, at f8b4da0 and its parent: `capacity.py queries:400 queries:5000 tenfold tenfold:12000 tenfold:16000 --seconds 4`.

| Offered a second | Served a second: before | After | Their p99, ms: before | After | Acks' p99: before | After |
|---|---|---|---|---|---|---|
| 5,000 | 4,618; 3,978 | 4,905; 5,015 | 192; 224 | 172; 23 | | |
| 8,000 | 3,237; 3,480 | 3,045; 3,959 | 489; 367 | 251; 244 | 127; 103 | 81; 53 |
| 12,000 | 2,412; 2,709 | 3,320; 2,990 | 434; 431 | 283; 291 | 185; 178 | 90; 163 |
| 16,000 | 1,056; 384 | 1,712; 1,098 | 4,958; 5,007 | 340; 2,291 | 3,199; 3,977 | 664; 1,857 |

A third run afterwards served 4,267, 4,427 and 3,427 of the three overloads. The load's two cores are full from 8,000 on, so some of the waits are its own.
Profiles showed three causes, which were mended and timed together.

- A query that was refused had first been checked, planned, priced and queued, and had waited 0.15 s. Now, once many are being shed, a caller
  that has lost some may for a second queue only what it has lately been served in 0.15 s. The rest are refused on arrival, with a text that is made once in 20 ms.
- Each answer put all waiting callers in order again: 12% of the gateway. With more than 16 it now does so once in a pass of its loop.
- Once the queue was full, each arrival searched for the longest backlog: 46% of the gateway at 16,000. It is now compared with the mean.

The limit is each caller's own, so a modest client's burst passes beside any crowd. Two first versions failed the tests of admission. A limited caller's backlog
can't grow, so it was never cut, and waited 1.1 s; it is now cut by its age. And limiting after any one loss lengthened the waits of a load that is only 5% too high.

**Overload still lowers what is served,** by 15 to 40% at 8,000. A refusal must be read and written, which by the timers takes about a third as long as an answer, and a third of the queries
that are planned are still shed. A tighter limit gained 2 to 5%, which is within the noise. Reading a limited caller's socket less often was not tried, since its commands would wait too.

## What holds 4,000 a second

The gateway takes 185 to 220 µs a query on this host, so it is 73 to 89% busy, and full at about 5,000. Requests come in bursts, so the p99 is mostly its queue. In one failure that was traced,
steps lengthened too, and queries were refused for 0.75 s. The busiest agent uses 35 to 42% of its core, which is charged as about 2% of the step, out of nearly 3% that queries can have.
Desk's agents have more ranks and colder cells, so the budget may run short there as well. With `PRICE=0.11` it did here, and gave 93% served at a median of 28 ms, much like Desk's row.

A third of the gateway's time is in the kernel, and three fifths in the interpreter. With timers on, in µs a query:

| | 400/s | 3,000/s |
|---|---|---|
| The loop and its reads | 124 | 46 |
| Decoding requests | 44 | 14 |
| Checking and planning | 74 | 30 |
| Admitting | 44 | 17 |
| Making the batch; sending it | 32; 74 | 13; 27 |
| Decoding answers, counting them and deciding fates | 104 | 42 |
| Finishing the view, and the accounts | 58 | 27 |
| Encoding the reply; writing it | 28; 48 | 13; 24 |
| Reports and sweeps | 25 | 2 |

To see small changes, one run switched between designs every half second, at 4,000 a second. A control read 206 and 204 µs, and each figure is good to about 7. None was kept.

| Design | The gateway's µs a query, without and with it |
|---|---|
| Batches at least 1 ms apart; 3 ms apart | 219, 212; 219, 205. The second saves the agents a tenth, and adds 2 ms to the median |
| All replies written at the end of the loop's pass; all requests handled there too | 215, 217; 215, 226 |
| Five trims together (`experiments/query/trims.patch`): no fate is decided for an empty answer, the lane is chosen once, a batch is encoded once, estimates learn from one answer in eight, and the quick test of credit passes more often | 207, 207; 221, 219 |
| At 3,000/s, reading 16 kB first; reading 1 MB with no copy | 271, 265; 271, 259 |

Two guesses were wrong. Replies' bytes don't push the interpreter out of the cache: with 100 patches and with 7,800, the gateway took 229 and 232 µs. And the 80 ms gap of a budget that runs short
is no waste on spare cores: with `PRICE=0.11` and a gap of 8 ms, 64% were served where 93% had been, in one run each.

So what is left is a second core. Three gateways [served 10,000 a second](admission.md) at an earlier commit. Several processes for one gateway were not built.

## Small replies beside a gather

A gather had seemed to take others' p99 from 19 to 90 ms. That came from the benchmark's placement on few cores, where the gathering client shares a core with the other clients and an agent.
All runs have `--gb 1.5 --one-field --rounds 3`, and two nodes of one rank. The budget allows a node about 0.6 GB/s, so it was raised to let two nodes send as much as Desk's four.

| | GB/s | Others' p99 in ms: quiet; gathering |
|---|---|---|
| `python experiments/query/gather.py`, where that client has its own core | 1.04 | 12.7; 13.4 |
| The same, with `--budget 0.12` | 2.40 | 19.9; 17.5 |
| `python -m bench.gather --nodes 2 --ranks-per-node 1 --budget 0.12`, on the same six cores | 1.23 | 24; 157 |

So small replies don't wait behind a gather in the gateway or the agent, and nothing was changed. A gather of 20 GB was not run, and these runs are too short to show what one adds to the step.

## Trims, measured at saturation

At a fixed rate, a quicker gateway makes smaller batches, which may be why the trims above showed nothing. `python experiments/query/saturate.py OLD/src NEW/src` keeps two gateways full on one core at once, so the host slows both alike.

| Change | µs a query, before and after, in four spells |
|---|---|
| No calls of Enum's hash, which is in Python; weights that are not named tuples | 371, 361; 227, 218; 216, 210; 219, 209 |
| Planning in one pass; an early answer looks only at queries that it can settle | 160, 154; 137, 132; 143, 138; 150, 145 |
| Debian's Python in place of one built with no optimisation (not a change) | 197, 190; 164, 159; 196, 189; 201, 191 |

Each gains 3 to 4%, while the host moves the figure by half. So a gateway is full at 4,500 to 7,500 a second. Two thirds of its time is in the interpreter, over about 200 calls a query, none above 5%. A quarter is in the kernel, which puts the limit near 25,000.
I expected a collapse in the waiting lines at overload, and a profile at 7,000 a second showed none. For 8,000 with short waits a gateway needs a second process, which was not built.
