# Desk results

These are the rows behind earlier releases' [Performance](../docs/performance.md) page. Each commit's rows come from its own 32-core
AMD EPYC virtual machine that ran nothing else. `table` stands for `python -m bench table`. The columns are case, load
(left out if standard), step in ms, served in percent, p50/p99, added, direct, ack, confirm, CPU in µs a query and memory
in MB (both by gateway, station and agent), and wrong answers. [bench/README.md](../bench/README.md) defines them.
"Charged" is the budget's own account, in percent: upkeep, commands, frames, answers and agents. Runs had `--no-replay` unless they are marked as replayed.

## What the rows show

- Since a28fd08, the added time at 25 ms fell from 8 to 12% to 3.4 to 3.8 for lent and shared, and from about 7 to about 4 for ordinary. The
  first paid in waits: it now uses the boundary lane, and its p99 rose from about 8 to 37 ms.
- Long steps on shared cores got worse. At a3772dc both cases were served in full at a p99 of 8 to 10 ms. At 39f62b5 they refused
  0.2 and 1.4% while charging themselves under 2%. This is one run of 6 s each, and it was not profiled.
- On a large plate the budget charges too much. With the budget lifted, the whole load added 3.0 ± 2.6% and was charged 13.9, of which agents were 8.6.
  At the defaults 13% was served.
- Capacity is bounded by the 5%: tuned serves 4,000 a second but adds 7.3%, and ordinary begins to refuse under 800. In-band adds 5% at 400.
- The roofline had 30 s a side, where a steady p99 needs three minutes, and the host was busy during it.
- Three runs gave nothing. The five overloads on Desk were stopped by their time limits, after 160 s (tuned) and 54 s (ordinary), and a case prints no row until all its loads end.
  Whether the tuned one was slow or stuck is not known. `bench boundary` with 61162b4's sources printed nothing in 35 s. Some overloads were then
  run singly, below. Overloads at 100 ms, steps of 5 ms and an ordinary gather were not run.
- The product changed a little after these commits, in how costly and modest queries are ordered.

## 25 and 800 ms, at 39f62b5

`table --step-ms 25 --steady 10 --turns 45`, three times. The first calibrated `--work 1.94`, which the others were given. Its ranks held
6.8, 14.1, 14.7, 16.1 and 16.1 fields more than the bare run's, which includes MPI's buffers and the patches that commands refined.
Lent and spare used the frames lane, and the others the boundary lane. The five figures after a row are what it was charged.

```
in-band 25 100 24/101 +5.4±2.4 +4.6±1.4 0.9/2.8 19.0/53 420/-/- 61/-/- 0
lent-spare 26 100 1.5/4.7 +2.7±2.1 +2.9±0.8 3.0/5.1 22/42 635/-/892 44/-/33 0    0.3 0.2 1.2 0.0 0.5
lent-shared 24 100 11.3/38 +3.8±1.5 +3.0±0.5 2.6/6.5 19.7/32 529/-/552 45/-/36 0    0.3 0.2 0.8 1.1 1.0
own-spare 22 100 22/45 +1.2±1.9 +2.1±0.6 3.0/8.8 25/43 559/-/375 45/-/33 0    0.3 0.2 0.2 1.5 0.4
own-shared 22 100 25/56 +4.2±1.5 +2.6±0.5 3.0/7.7 24/48 596/-/366 45/-/33 0    0.3 0.2 0.2 1.4 0.8

in-band 22 100 22/47 +5.0±1.6 +3.7±0.6 0.9/8.6 17.2/47 445/-/- 57/-/- 0
lent-spare 21 100 1.6/4.6 +3.9±1.4 +2.7±0.3 2.9/5.7 19.7/37 636/-/925 42/-/34 0    0.3 0.2 1.2 0.0 0.6
lent-shared 21 100 12.5/36 +3.4±1.8 +2.7±0.5 2.3/3.9 22/43 510/-/506 45/-/36 0    0.3 0.2 0.7 1.2 1.0
own-spare 20 100 16.2/34 +3.4±1.5 +2.4±0.4 2.8/5.2 19.3/40 549/-/421 44/-/37 0    0.3 0.2 0.1 1.5 0.5
own-shared 23 100 20.0/38 +4.5±2.8 +3.4±0.7 2.5/7.1 21/37 519/-/383 45/-/38 0    0.3 0.2 0.2 1.5 0.9

in-band 23 100 19.1/48 +6.0±2.8 +4.1±0.5 0.9/2.1 17.6/34 400/-/- 56/-/- 0
lent-spare 23 100 1.6/5.2 +4.7±2.6 +3.0±0.5 2.8/5.8 20/43 643/-/896 43/-/34 0    0.3 0.3 1.2 0.0 0.5
lent-shared 22 100 15.8/38 +3.6±2.7 +2.6±0.5 2.6/4.2 19.0/37 539/-/520 44/-/37 0    0.3 0.3 0.6 1.1 1.5
own-spare 23 100 17.9/36 +1.9±2.0 +2.0±0.4 2.7/6.5 21/51 575/-/418 44/-/34 0    0.4 0.2 0.2 1.3 0.5
own-shared 21 100 19.0/38 +3.8±2.0 +2.6±0.5 2.9/8.4 22/37 596/-/354 44/-/35 0    0.3 0.2 0.2 1.3 0.9

# --case ordinary --load control --steady 0 --turns 40
own-shared control 21 - -/- -2.1±2.2 -0.5±0.7

# --case ordinary --no-bounds --turns 0, with --steady 8, and then with --step-ms 100 --work 8.54 --steady 10
own-shared 23 72.08 94/inf - - 2.9/8.5 18.6/52 493/-/175 48/-/33 0    0.3 0.2 0.3 2.8 0.8
own-shared 88 100 66/121 - - 2.4/10.5 62/111 416/-/184 47/-/31 0    0.2 0.2 0.2 3.3 0.4

# --step-ms 800 --work 69.84 --steady 3 --turns 0; replayed; frames lane; 4 and 33 queries were refused, and the rest had a p99 of 53 and 128
in-band 663 100 789/1161 - - 0.9/27 805/1164 480/-/- 129/-/- 0
lent-spare 570 100 1.6/4.8 - - 3.0/3.4 254/487 610/-/714 42/-/31 0    0.1 0.2 0.1 0.0 0.4
lent-shared 554 99.83 17.9/54 - - 2.6/3.2 199/481 475/-/319 45/-/33 0    0.1 0.2 0.2 0.0 0.6
own-spare 567 100 1.4/4.5 - - 2.6/3.8 148/589 565/-/637 41/-/32 0    0.1 0.2 0.7 0.0 0.4
own-shared 664 98.64 22/inf - - 2.5/4.0 271/680 402/-/330 44/-/33 0    0.1 0.2 0.7 0.0 0.8
```

`python -m bench.gather --gb 20 --one-field --span 8 --pause 8 --rounds 2 --duration 60` made two gathers, at 2.17 and 1.91 GB/s, or 2.03 in all. Other clients' p99 was
50.6 ms without them and 49.8 beside them, none failed, and the gateway reached 57 MB. Steps took 1.7 s. The two spans lost 1.7 and 21.2%, which gives 13.8 ± 184% and says nothing.

## 100 ms and other loads, at 103797f

`table --step-ms 100 --steady 8 --turns 40`. The first run calibrated `--work 7.96`, and its ranks held 3.8, 10.5, 10.6, 12.8 and 13.0 fields more than the bare run's.
Lent memory and `--share` used the frames lane, and own memory the boundary lane. Here 25 ms is `--step-ms 25 --work 1.87`.

```
in-band 108 100 85/181 +1.0±4.3 +0.7±3.6 1.1/25 93/213 455/-/- 66/-/- 0
lent-spare 96 100 1.6/7.7 +1.5±2.2 +1.4±0.4 2.4/8.1 58/122 617/-/804 43/-/34 0    0.2 0.3 0.4 0.0 0.4
lent-shared 93 100 3.9/10.3 +3.7±1.8 +3.0±1.1 3.3/4.5 83/115 646/-/655 43/-/34 0    0.2 0.3 0.5 0.0 1.2
own-spare 99 100 76/151 +2.2±2.1 +1.9±0.7 2.8/17.9 63/122 469/-/248 48/-/32 0    0.2 0.2 0.3 1.4 0.1
own-shared 92 100 77/137 +2.0±2.4 +2.0±0.5 2.9/5.3 68/138 472/-/215 48/-/32 0    0.2 0.2 0.4 1.1 0.3
in-band 99 100 85/151 +3.3±1.9 +2.3±0.3 1.2/12.9 60/155 502/-/- 69/-/- 0
own-shared 91 100 65/126 +1.2±1.7 +1.7±0.5 3.0/9.2 63/107 506/-/217 50/-/32 0    0.2 0.3 0.3 0.9 0.3
in-band 110 100 87/159 +2.7±3.8 +3.0±0.4 1.3/32 75/173 470/-/- 68/-/- 0
own-shared 90 100 81/136 +2.0±1.2 +1.7±0.5 3.0/17.8 66/156 491/-/215 48/-/32 0    0.2 0.3 0.2 1.1 0.3

# --share; --share --in-place; in-band with --in-place --turns 0
own-shared 85 100 3.3/13.8 +1.9±2.1 +2.3±0.8 2.6/4.8 46/109 502/-/598 42/-/34 0    0.2 0.3 0.7 0.0 1.1
own-shared 87 100 18.9/71 +3.1±2.5 +2.1±0.6 3.0/10.1 79/125 535/-/527 45/-/37 0    0.2 0.2 0.6 0.0 0.9
in-band 78 100 54/109 - - 1.1/16.8 55/94 379/-/- 65/-/- 0

# 25 ms, --steady 4, with --turns 20 for the first, which served 97.26% in them, and 16 for the rest; ordinary served 795 and 960 a second at a p99 of 165 and 359
lent-spare standard:4000 26 100 7.4/46 +7.3±2.8 +3.8±2.5 5.1/28 43/63 241/-/340 57/-/44 0    0.3 0.3 0.9 0.0 2.0
in-band standard:800 24 100 31/64 +7.0±4.1 +6.2±0.9 1.2/8.5 30/64 379/-/- 60/-/- 0
in-band standard:1600 23 100 39/85 +14.8±3.5 +10.4±1.6 0.9/18.8 32/79 312/-/- 74/-/- 0
own-shared standard:800 26 97.07 31/inf +5.9±3.6 +4.5±1.9 3.0/9.0 33/48 489/-/204 49/-/32 0    0.3 0.3 0.3 2.8 1.2
own-shared standard:1600 26 60.27 151/inf +7.5±3.6 +5.5±0.9 3.3/20 30/62 291/-/68 57/-/35 0    0.4 0.3 0.3 2.5 0.9

# --load subscriptions --load commands --steady 5 --turns 0; tuned at 25 ms, replayed, and ordinary at 100
lent-spare subscriptions 21 100 6.3/8.9 - - -/- -/- 238/-/138 41/-/30 0    0.3 0.0 1.0 0.0 0.3
lent-spare commands 22 100 1.4/4.9 - - 2.4/4.5 23/48 633/-/954 42/-/33 0    0.4 0.7 1.3 0.0 0.5
own-shared subscriptions 76 100 4.7/8.9 - - -/- -/- 220/-/75 41/-/28 0    0.1 0.0 0.3 0.4 0.1
own-shared commands 83 100 58/117 - - 2.3/13.3 68/146 484/-/231 47/-/32 0    0.2 0.8 0.1 0.9 0.3
```

`python -m bench boundary --seconds 3` gave medians of 307 µs with a lent frame, 98 with only a ballot, 440 with answers and 297 more for a command. The means were 328, 155, 468 and 335.

`python -m bench roofline --work 1.87 --rounds 6 --turn 5 --commands 6 --boundary 0` ran at 23.8 ms steps. One core read
23 GB/s and copied 18. A hop took 55 µs, a message 47 µs of CPU, and a sync 0.35 ms. Livesteer runs no station at this size, while the bare tree has one.

| Figure | Limit | Bare tree | Livesteer | Over bare | Bare over bare |
|---|---|---|---|---|---|
| 400/s, all served: median, ms | 0.33 | 0.77 | 1.52 | 1.97 (1.85-2.07) | 0.98 |
| p99, ms | 0.73 | 2.91 | 4.44 | 1.53 (1.07-1.71) | 0.91 |
| Gateway CPU, µs | 107 | 233 | 577 | 2.48 (2.38-2.56) | 1.01 |
| Agent CPU | 102 | 245 | 871 | 3.55 (3.50-3.59) | 1.01 |
| Tree CPU | 337 | 754 | 1,448 | 1.92 (1.88-1.94) | 1.02 |
| Median ack, ms | 0.46 | | 2.79 | | |
| Median confirmation, ms | 12.95 | | 25 | | |
| 4,000/s, 94.82% served: median, ms | 0.33 | 1.21 | 22 | 18 (5.5-31) | 1.15 |
| p99, ms | 0.73 | 8.96 | Infinite | | 1.37 |
| Gateway CPU, µs | 107 | 132 | 232 | 1.76 (1.65-1.88) | 1.06 |
| Agent CPU | 102 | 136 | 306 | 2.25 (2.09-2.45) | 1.01 |
| Tree CPU | 337 | 430 | 538 | 1.25 (1.18-1.31) | 0.99 |

## Overloads, at 4ea7c26

`table --step-ms 25 --work 1.95 --steady 3 --turns 16 --case CASE --load LOAD`, one run each. The turns are too short to prove or disprove the 5%: three estimates are far over it, with
intervals of 14 to 22 points, while their direct figures are 3.7 to 5.5. The tuned runaway row is void, since the host kept back 0.18 cores. The runaways got 17 and 140 a second.
The last three rows served 122, 43 and 2,861 a second. Ordinary with `storm` printed nothing in 55 s, for a reason that is not known. The rest were not run.

```
own-shared runaway 31 100 63/1124 -2.8±4.3 +2.3±2.2 3.2/5.3 27/92 1237/-/638 70/-/36 0    0.3 0.3 0.6 1.5 2.1
lent-spare runaway 29 100 6.2/42 +4.0±9.2 +3.0±3.7 4.8/9.9 35/54 1148/-/7680 55/-/33 0    0.3 0.5 0.8 0.2 2.1
lent-spare costly 25 8.44 inf/inf +15.6±14.4 +5.2±5.1 5.3/12.3 46/99 287/-/1197 68/-/48 0    0.3 0.4 0.6 0.5 2.4
own-shared costly 25 2.77 inf/inf +8.2±15.8 +3.7±1.9 2.6/4.7 20/48 152/-/71 84/-/44 0    0.3 0.2 0.2 2.9 1.0
lent-spare tenfold 23 36.05 inf/inf +17.3±22.1 +5.5±3.3 24/46 139/185 124/-/106 69/-/43 0    0.3 0.3 0.7 0.3 1.0
```

## Commits in turn

`python -m bench versus --source OLD --source . --step-ms 25 --work W --case tuned --case ordinary --steady 4 --turns 0` ran three rounds for each pair.
In the first round of the second pair the host kept back 0.2 cores during 61162b4's runs, which came just before the p99 of 87.

| Commit | Tuned: step | p50/p99, all served | Ordinary: step | Served, % | p50/p99 |
|---|---|---|---|---|---|
| dc2d7c2 | 30, 26, 28 | 3.0/11.2, 2.5/9.7, 2.9/8.4 | 25, 28, 24 | 0, 0.88, 0 | Infinite |
| 39f62b5 | 27, 23, 22 | 1.6/5.9, 1.5/5.5, 1.6/4.4 | 27, 23, 22 | 100 | 24/47, 19.8/39, 19.2/39 |
| 61162b4 | 28, 29, 25 | 16.0/36, 12.5/25, 11.1/30 | 27, 27, 26 | 9.45, 13.16, 5.4 | Infinite |
| 103797f | 34, 26, 27 | 6.0/87, 1.7/5.3, 1.4/4.1 | 27, 27, 28 | 100 | 24/44, 26/49, 26/55 |

## The stencil example, at 6b74238

`table --stencil --case ordinary --steady 8 --turns 40 --plate-size N`, on 28 cores. Lifted means `EARNED_SHARE` at 4.0, and with `--share` also `HANDOVER_SHARE` at 9.
These were not measured again after 39f62b5 changed when queries are handed to the ranks. Meanwhile `.ci/run` passed from a fresh copy on two other cores, in 13 min 39 s.

```
7:                 own-shared 35 12.85 inf/inf +5.3±3.7 - 9.4/24 428/1804 761/-/133 50/-/34 0    0.4 0.5 0.9 0.6 1.8
7, lifted:         own-shared 33 100 204/419 +3.0±2.6 - 8.6/362 530/1589 1076/-/552 53/-/35 0    0.5 1.5 0.6 2.7 8.6
7, lifted, shared: own-shared 33 58.03 4438/inf +5.5±3.1 - 54/319 828/2200 2302/-/624 57/-/35 0    0.5 0.4 2.5 1.2 5.0
14:                own-shared 136 13.4 inf/inf +7.9±16.7 - 7.6/280 1175/2449 1212/-/308 64/-/55 0    0.1 0.9 0.4 0.7 3.9
1:                 own-shared 0.17 98.99 86/inf +8.3±2.5 - 1.9/15.3 41/104 319/-/99 49/-/30 0    2.5 0.2 0.3 0.3 1.0
1, --load idle:    own-shared idle 0.16 100 2.8/57 +6.8±4.3 - -/- -/- 8640/-/16950 42/-/28 0    2.3 0.0 0.6 0.0 0.1
```

On the same machine, Desk's ordinary case with `--work 1.8 --steady 10 --turns 45` had steps of 18.9 ms, a p99 of 35, and added 5.5 ± 2.0% (direct 3.2 ± 0.6).

## Earlier rows

At a28fd08, with turns of 15 s, which were too short: their intervals were 2 to 9 points. All was served.

| Case | p99 at 25 | Added | p99 at 100 | Added | p99 at 800 (a3772dc) |
|---|---|---|---|---|---|
| In-band | 67, 47, 55 | 4.7, 5.2, 3.8 | 143, 133, 149 | 2.2, 1.7, 3.7 | 2,674 |
| Tuned | 5.5, 6.2, 7.1 | 4.4, 6.1, 6.2 | 6.9, 5.0, 9.5 | 3.4, 3.6, 2.7 | 7.8 |
| Lent and shared | 7.6, 8.2, 12.8 | 9.9, 7.8, 12.4 | 8.9, 10.6, 10.4 | 6.4, 4.1, 4.0 | 10.2 |
| Own and spare | 47, 55, 45 | 1.3, 2.2, 5.7 | 177, 118, 104 | 2.6, 2.0, 2.8 | 8.9 |
| Ordinary | 63, 44, 57 | 6.7, 7.1, 7.5 | 139, 154, 108 | 8.0, 5.7, 2.6 | 8.4 |

The budget then charged too little on shared cores: lent and shared charged itself 2.2 to 2.5%. Its agents were charged 0.6 to 0.7%, though they used 8 to 9% of a core on each node.

At a3772dc, no bounds gave 62% served at 25 ms and 97.7% at 100. `--share` had a p99 of 9.4 and added 8.7 ± 8.3%, and with `--in-place` 75 and 4.3 ± 8.1. The stencil at 0.19 ms
was all served at a p99 of 3.4 and added 10.4 ± 4.2%. The median, p99 and CPU were 2.88, 2.18 and 2.53 times the bare tree's, and 89% of 4,000 a second was served. A cold boundary took 309 and 147 µs.

At 8cb4739, with 45 s of turns, ordinary added 5.8 ± 1.1% at 27 ms. Tuned served 2,000 a second at a p99 of 30 and added 10.1 ± 4.2%. Ordinary served all of 800 at 58 and added 7.4 ± 4.7%.

The overloads ran at a3772dc on 12 cores of a busy machine, with `--nodes 2 --ranks-per-node 3 --patches 2925 --work 2.7 --steady 5 --turns 24`.
The budget has changed since. Added time says little where almost nothing was served in the turns, as in the ordinary case's tenfold and gathers. The ranks then held 9.3 (lent) and 15.0 (own) fields more than the bare run's.

```
lent-spare tenfold 22 36.84 inf/inf +3.9±1.4 +4.0±0.5 73/104 224/335 126/14/42 79/56/46 0
lent-spare costly 22 11.85 inf/inf +3.1±1.9 +3.2±0.7 4.9/24 44/71 247/110/558 84/56/65 0
lent-spare gathers 22 39.53 inf/inf +3.5±3.1 +3.3±2.1 76/123 231/326 122/15/44 84/56/62 0
lent-spare runaway 23 100 3.2/13.2 +2.5±6.1 +3.4±1.9 4.4/7.9 32/50 802/293/1912 84/57/62 0
lent-spare storm 22 100 2.1/17.9 +4.4±2.5 +4.9±1.1 inf/inf inf/inf 1994/595/1098 84/57/62 0
own-shared tenfold 23 5.96 inf/inf -1.9±5.3 -1.6±4.2 860/1462 2114/3200 125/3/3 80/59/42 0
own-shared costly 23 4.19 inf/inf +3.9±3.0 +3.8±1.9 6.3/21 33/55 185/40/47 78/59/48 0
own-shared gathers 23 9.3 inf/inf -2.9±3.8 -3.2±4.2 992/1431 2117/3010 125/3/4 87/59/56 0
own-shared runaway 23 100 24/45 +5.7±2.8 +7.2±1.4 4.5/12.0 34/52 1214/270/451 97/59/56 0
own-shared storm 23 100 26/120 +6.0±3.3 +7.8±1.5 14881/23910 14909/23947 3071/309/562 97/59/56 0
```

## Two overloads with more time, at 4ea7c26

These ran on 18 cores of a shared machine, with `table --step-ms 25 --work 2.3 --case ordinary --no-replay --steady 0`. The first took 89 s for 30 s of
turns, so the run that was stopped after 55 s was probably slow and not stuck. The second had 45 s of turns.

```
own-shared storm 28 - -/- +1.8±13.2 +2.6±2.9; 53.87% served in turns
own-shared costly 22 - -/- +2.7±3.3 +2.4±1.0; 2.8% served in turns
```

## The manual's tables at release 0.2.0

The manual gives only the present version's figures, so these moved here. Its page defines the cases. Times are in ms. In lockstep, a planted 2% read 2.0 ± 0.3.

Three runs of commit 8655d78, in turn with release 8e48277, with steps of 24 to 29 ms. Answers were checked without a replay, and none was wrong.

| Case | Served, % | p99 | Added, % | Status, % |
|---|---|---|---|---|
| In-band | 100 | 59, 51, 55 | 4.5 ± 1.2, 4.2 ± 1.0, 3.3 ± 1.0 | |
| Tuned | 100 | 10.6, 6.8, 8.6 | 3.5 ± 0.7, 3.0 ± 0.4, 2.5 ± 0.7 | 2.9, 2.8, 2.8 |
| Ordinary | 100 | 55, 49, 54 | 3.6 ± 1.5, 2.5 ± 0.8, 3.1 ± 0.9 | **2.4**, 2.8, **1.9** |
| The same, 8e48277 | 100 | 67, 53, 50 | **5.3 ± 2.2**, 4.7 ± 1.1, **5.0 ± 1.3** | **2.2, 2.3, 2.4** |
| Lockstep | 100 | 50, 45, 46 | 4.3 ± 1.0, 3.8 ± 0.7, 3.3 ± 0.7 | 4.0, 3.8, 3.6 |

```sh
python -m bench table --step-ms 25 --work 2.1 --steady 0 --turns 18 --no-replay
```

Acks had a p99 of 6 to 11. In an ordinary run half of the cost is the agent's, and in a tuned run most is the ranks' keeping of frames. These are single runs of earlier commits:

| Case and load | Commit | Step | Served, % | p99 of those served | Added, % | Status, % |
|---|---|---|---|---|---|---|
| Lockstep, 8,000 a second | aecd342 | 26 | 9 | 646 | **4.6 ± 1.1** | 4.3 |
| Lockstep, with a blocking fetch | aecd342 | 26 | **85** | 300 | **4.9 ± 0.7** | 4.9 |
| Tuned, 4,000 a second | f6c2fbc | 29 | **98.9** | **204** | **5.2 ± 1.1** | **3.3** |
| examples/stencil.py, which has no reduction | f6c2fbc | 32 | **99.2** | 832 | 1.0 ± 2.5 | **3.9** |
| Ordinary, beside 1,000 recorded gauges and five tracks of 500x500 | 84013e4 | 85 | 100 | 124 | 3.1 ± 0.5 | 3.0 |

The load's own processes share that machine, and [a heavy one slows even a run that it never touches](costs-that-come-once.md).

Beside a greedy user, others were all served, at 1.1 to **4.1** times their calm p99 (`python -m bench.fairness`, at aecd342).

In one run of `python -m bench.watchers --cores-per-node 1`, with 16 ranks and 71 ms steps:

| 2,000 subscribers to | Updates received, % | Gateway's cores | Researchers' p99, before and with them |
|---|---|---|---|
| 200 views of 32x32, once a second | 100 | 0.18 | 117; 109 |
| Every step of one view | 100 | 0.60 | 125; 108 |

## Release 0.2.0 beside 13fef9d

These are three runs of `python -m bench apart --work 2 --run ordinary=turns/50` on a virtual machine with 32 AMD EPYC cores, in turn with release f1502234. All were served whole, and no answer was wrong. The target is 3% added.

| Commit | Step | p99 | Added, %, each ± 2 | Status, % | Ack p99 |
|---|---|---|---|---|---|
| 13fef9d | 93, 106, 122 | 202, **560**, **318** | **3.7, 3.6**, 3.0 | 4.5, 4.6, 4.9 | 21, 35, 37 |
| f1502234 | 98, 100, 88 | 254, 261, 159 | **5.0, 4.1, 3.4** | 4.6, 4.0, 4.6 | 25, 24, 20 |

The host was busy during the second run of each, and the third of 13fef9d. Beside forty users' gauges, alarms and tracks, [most of the standard load is often refused](fewer-wakes.md).

These runs of Far were made beside those, with `--work 4.5 --collective-ms 20`.

| Commit | Step | Served, % | p99 | Added, % | Status, % | Collectives added to a step | Ack p99 |
|---|---|---|---|---|---|---|---|
| 13fef9d | 219, 230, 277 | 100 | 366, 384, 460 | 4.2, 3.5, 2.8, each ± 3 | 3.6, 3.7, 3.9 | 0 | 21, 48, 41 |
| f1502234 | 223, 267, 231 | 100, **75**, 100 | 463, **infinite**, 441 | **10.6, 8.3, 12.2**, each ± 5 | **9.2, 12.9, 9.1** | 0.6 to 0.7 | **17 s, 13 s, infinite** |

Release f1502234 misses the 5% because each batch of commands takes collectives of its own. Noisy has not been run at this commit, and [an earlier one](busy-cores.md) refused about half of its queries.
