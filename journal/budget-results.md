# What the audited budget holds to

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

Measured at 91b6dca unless stated, which is before accounts in use were paid ahead of savings. That change moves income
between accounts and not its sum.

## Every load, step time, frame and placement

64 virtual machines of 8 cores, four for each row. Each ran one node, with 3 ranks beside a spare core or 4 that shared
theirs, and also the station, the gateway and the load. The standard load was 200 queries a second, since one node takes all
of it; tenfold was 8,000 with a spare core and 4,000 without.

```
python -m bench turns --nodes 1 --step-ms 25 --turn 2 --turns 20 --lead-in 4 --settle 0.3 --rate 200 --frames lent \
    --placement shared --patches 1950 --overload-rate 4000 --load standard --load tenfold --load gathers --load costly --load storm
```

Added step time in percent, over 21 to 112 turns, with the worst machine's mean in brackets. Bold is over 5% by more than
its interval.

| Agents | Frames | Step, ms | Standard | Tenfold | With gathers | Costly views | Storm |
|---|---|---|---|---|---|---|---|
| spare | lent | 5 | 4.5 ± 0.9 (5.5) | 4.5 ± 1.3 (5.1) | **6.8 ± 1.5** (10.2) | 4.3 ± 1.4 (5.2) | 4.9 ± 1.3 (5.0) |
| spare | lent | 25 | 2.8 ± 2.4 (4.7) | **7.4 ± 1.9** (15.8) | 6.0 ± 3.5 (12.1) | 5.5 ± 2.5 (7.2) | 5.3 ± 2.7 (6.9) |
| spare | lent | 100 | 1.8 ± 1.2 (4.0) | 3.9 ± 1.9 (5.8) | 2.7 ± 2.4 (7.1) | 4.2 ± 2.5 (8.1) | 3.9 ± 1.5 (5.9) |
| spare | lent | 800 |  |  | 2.5 ± 2.3 (4.8) |  | 5.4 ± 2.7 (6.1) |
| spare | copied | 5 | 3.2 ± 1.8 (5.0) | 4.0 ± 1.3 (4.6) | 4.7 ± 1.4 (6.3) | 3.8 ± 1.1 (5.3) | 4.9 ± 1.3 (7.7) |
| spare | copied | 25 | 4.4 ± 0.8 (5.8) | 3.6 ± 1.1 (5.0) | 4.7 ± 1.0 (5.0) | 4.6 ± 1.7 (6.4) | 3.8 ± 1.3 (5.9) |
| spare | copied | 100 | 2.9 ± 1.0 (3.8) | 4.8 ± 2.1 (6.0) | 4.2 ± 1.4 (5.9) | 4.2 ± 0.8 (5.2) | 4.9 ± 1.7 (7.0) |
| spare | copied | 800 |  |  | 2.9 ± 2.7 (4.4) |  | 4.9 ± 2.4 (13.9) |
| shared | lent | 5 | 3.7 ± 1.1 (4.7) | 5.6 ± 1.1 (7.3) | 5.0 ± 1.1 (6.9) | 5.5 ± 1.1 (7.1) | 5.3 ± 1.7 (6.7) |
| shared | lent | 25 | 4.8 ± 1.3 (7.2) | 3.9 ± 1.2 (5.3) | 4.1 ± 1.3 (5.4) | 2.9 ± 1.4 (3.7) | 3.1 ± 2.0 (4.7) |
| shared | lent | 100 | 3.9 ± 1.6 (5.2) | 4.8 ± 1.8 (7.2) | 6.6 ± 3.0 (8.8) | 2.8 ± 1.6 (5.5) | 4.1 ± 2.8 (7.5) |
| shared | lent | 800 |  |  | 1.7 ± 2.2 (5.1) |  | 4.8 ± 2.0 (7.0) |
| shared | copied | 5 | 3.8 ± 1.7 (5.7) | 4.4 ± 1.5 (4.9) | 4.6 ± 1.6 (5.5) | 5.0 ± 1.1 (6.9) | **6.5 ± 1.3** (7.1) |
| shared | copied | 25 | 4.2 ± 1.1 (4.7) | 4.5 ± 1.2 (5.0) | 3.2 ± 1.6 (4.9) | 3.6 ± 2.1 (5.2) | 3.7 ± 0.8 (4.8) |
| shared | copied | 100 | 3.5 ± 1.3 (4.2) | 3.7 ± 1.2 (5.7) | 1.6 ± 0.9 (2.1) | 2.6 ± 0.9 (3.4) | 3.4 ± 1.9 (5.7) |
| shared | copied | 800 |  |  | 3.2 ± 2.1 (4.3) |  | 5.5 ± 2.1 (7.5) |

The 68 cells average 4.2%. 12 are over 5%, and 3 by more than their interval. `overload.md` had 34 and 11 of 80, by another
method, with up to 16%. What remains is at 5 ms steps, where upkeep alone is 2 to 3%, and where the flood's own generators and
gateway share the machine, which a rest doesn't stop. **The worst machine read 15.8%, and we don't know why.**

Queries served a second, whole and fresh, with the p99 of those in ms. Medians of the machines. Each turn starts an overload
afresh, so the waits are those of its first seconds. A storm's confirmations span bare turns, and mean nothing here.

| Agents | Frames | Step, ms | Standard | Tenfold | With gathers | Costly views | Storm |
|---|---|---|---|---|---|---|---|
| spare | lent | 5 | 200 (4) | 1,020 (170) | 642 (159) | 31 (368) | 98 (118) |
| spare | lent | 25 | 197 (4) | 3,080 (773) | 1,884 (928) | 24 (228) | 100 (155) |
| spare | lent | 100 | 200 (4) | 5,518 (709) | 3,851 (762) | 65 (258) | 100 (134) |
| spare | lent | 800 |  |  | 7,397 (457) |  | 102 (56) |
| spare | copied | 5 | 117 (11) | 537 (142) | 304 (145) | 18 (287) | 59 (385) |
| spare | copied | 25 | 195 (3) | 1,097 (713) | 3,025 (636) | 42 (220) | 97 (169) |
| spare | copied | 100 | 203 (3) | 5,397 (955) | 5,281 (785) | 56 (240) | 101 (159) |
| spare | copied | 800 |  |  | 7,569 (320) |  | 102 (51) |
| shared | lent | 5 | 55 (2,268) | 59 (1,213) | 5 (952) | 24 (2,628) | 15 (1,181) |
| shared | lent | 25 | 187 (899) | 247 (1,635) | 41 (1,669) | 25 (4,375) | 28 (1,560) |
| shared | lent | 100 | 200 (79) | 699 (1,797) | 548 (1,609) | 50 (14) | 101 (184) |
| shared | lent | 800 |  |  | 487 (2,417) |  | 101 (78) |
| shared | copied | 5 | 30 (1,148) | 30 (1,167) | 4 (1,206) | 11 (494) | 10 (1,836) |
| shared | copied | 25 | 165 (448) | 197 (1,620) | 28 (1,638) | 23 (2,878) | 7 (1,551) |
| shared | copied | 100 | 193 (182) | 267 (2,063) | 68 (2,186) | 34 (6) | 90 (813) |
| shared | copied | 800 |  |  | 291 (3,268) |  | 101 (139) |

No steering process passed 124 MB. The checker reported four commands as logged twice, and one window as wrong. Each was two
clients' commands that had drawn the same random mark: regenerating the schedules gave the very pairs. The window was
predicted from the wrong one of a pair, as far as we can tell from its step; its record was not kept.

In-band on such a machine, with 4 ranks and 25 ms steps, added 2.6 ± 1.1% at 200 queries a second, 5.5 ± 0.9 at 400 and
7.4 ± 1.8 at 800. With no spare core we served 187 of 200 at 4.8 ± 1.3%, and 314 of 400 at 5.3 ± 1.8. Beside a runaway the
other 39 clients got only 42 of 100 there, against 99 in the steady runs of `admission.md`.

## Separate machines

`python -m bench stage`, with 4 ranks of 488 patches of 36x36 on each machine and the standard load.

| Machines | Agent | Step, ms | Added, % | Served of 400, steered throughout | p99, ms |
|---|---|---|---|---|---|
| 64 of 5 cores | A spare core | 141 to 167 | 2.1 ± 2.8 | 398; 21 replies stale | 50; 62 with upheavals |
| The same, flooded with 8,000 a second and gathers | | 134 | 5.5 ± 2.7 | 949 a second, by turns | 1,582 of those |
| 32 of one core, three clusters | Shared | 115 to 120 | 5.7 ± 2.6, 2.8 ± 2.3, 3.6 ± 2.3; together 4.0 ± 1.4 | 32, 16, 22 | |
| 32 of one core, at c3898db, with no budget for agents | Shared | 115 | 8.6 ± 2.6 | 396 | 115 |
| 192 of one core, at bcccea6 | Shared | 575 | 2.0 ± 6.3 | 309, 238; 259 with upheavals | 2,000 to 2,800 of those |

On one-core machines the 5% is kept by refusing. At 115 ms, four ranks' boundaries on one cold core take 1.7% as upkeep and
1.0% as frames, and queries get 0.6%. At 575 ms they get 2.2%. The busiest agent then used only 1.4 to 1.8% of its core: each
step is charged for whichever node was busiest in it. Trials put the price at 0.9 to 1.0, so slack hides little. By turns the
192 served all 400 at a p99 of 95 ms, but only because each turn began with saved credit.

The flooded 64 were charged 2.1%. Their gateways' links were the limit, so queries were never rationed, no trial ran, and
the tunnels' work on the ranks' cores went unseen.

A gather beside the standard load ran at 0.16 GB/s on the 64 and filled their links, so others' p99 rose to 235 ms and 10%
of replies were stale. On the 192 it ran at 0.05 GB/s, and only 136 queries a second were served. No answer was wrong in
any of these. A stage of 242 machines could not be started, and the 1,000 were not run again.

## A mistake that only a slow machine showed

At 2717ecf the Desk's standard load was fine on the machine that it was written on, and on one a third as fast had 35 to 57%
of its queries stale or refused, in all three runs. Income was shared by weight among all accounts that weren't full, so for
the first seconds half went to the savings of commands and bulk data. The cost of setting up was also remembered as the
usual one. With both mended nothing failed there:

| In turn, on one machine | Baseline dc2d7c2: p99, ms | ddc37fa | Seconds for which the host withheld CPUs |
|---|---|---|---|
| First | Failed: 3% stale | 143 | 36; 36 |
| Second | 27 | 17 | 21; 21 |
| Third | 20 | 5.4 | 37; 0 |

That host was busy, so the table shows little more than that agents take a third less CPU: 8 to 9% of a core against 12 to 15.

## Desk, at ddc37fa

One run each, on a 32-core machine with other work on it. `--work` is as given.

| `python -m bench` | Step, ms | Result |
|---|---|---|
| `desk --work 5.6`, three times | 28 to 33 | p99 4.2, 6.5 and 4.3 ms |
| `desk --work 27`, twice; `--work 220` | 127; 1,008 | p99 3.7 and 3.9; 3.9 ms |
| `desk --work 1 --patches 5000` | 5.6 | 56 of 2,064 stale |
| `compare --system in-band`, at `--work` 5.6 and 27 | 32; 131 | p99 57; 221 ms |
| `desk --work 5.6 --rate 4000 --clients 400`, twice | 34, 38 | 1,760 and 2,020 a second served |
| `turns --work 5.6 --turn 1 --turns 40` | 33 | 0.9 ± 5.1% added, 1.9% charged |
| `turns --work 5.6 --turn 1.5 --turns 22 --rate 3000` | 32 | 8.0 ± 6.7% added, 3.8% charged, 2,583 a second served |
| `crowd` | 337 | Ready in 30 s; 1,880 of 1,880 answers equal a replay; p99 after upheavals 1.02 times the steady one |

## How fast a gather starts

With a spare core, bytes that leave with no copy cost the agent almost nothing, but still cross the ranks' memory bus. They
are charged a guess until trials have priced them, and most gathers end before that. At ddc37fa the guess was 0.3 s a GB.
`bench.gather --one-field` then gave 4.9 GB/s for 3 GB, with 350 ms steps 22 ± 30% longer. It gave 3.1 GB/s for 20 GB (least
1.2), with too few steps to time. We doubled the guess on that weak evidence, since the 5% is a promise and the rate a target.

| Guess, s a GB | Added to 35 ms steps, % | GB/s |
|---|---|---|
| 0.3 | 3.2, 3.8, 5.1 | 0.38, 0.36, 0.33 |
| 0.6 | 3.0 ± 3.3, 3.5 ± 2.5, 7.0 ± 5.2 | 0.23, 0.17, 0.44 |

Those are `bench turns --load gather`, in turn on a slower machine: the standard load, and gathers of 64 MB back to back.
**They show no gain from the change**, and a lower rate in two runs of three. The large gathers that prompted it were not timed
again.
