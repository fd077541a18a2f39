# Desk results

These are the rows behind [Performance](../docs/performance.md). Each of the first three sections ran on its own 32-core
AMD EPYC virtual machine that ran nothing else. `table` stands for `python -m bench table`. The columns are case, load
(left out if standard), step in ms, served in percent, p50/p99, added, direct, ack, confirm, CPU in µs a query and memory
in MB (both by gateway, station and agent), and wrong answers. [bench/README.md](../bench/README.md) defines them.

## What the rows show

- The budget charges too little on shared cores. At 21 ms steps, lent and shared added 8 to 12% while it charged itself
  2.2 to 2.5%. Agents were charged 0.6 to 0.7%, as with spare cores, though they used 800 to 950 µs a query on the ranks'
  cores. That is 8 to 9% of a core on each node, and a step waits for its slowest rank. This is a likely cause, not a profile.
- Turns of 15 s were too short. The intervals are 2 to 9 points, so only the direct figures tell most cases apart. Turns
  of 45 s gave ± 1.1.
- Added time under a tenfold load says little where almost nothing was served in the turns: 0.4% in the ordinary case on
  six ranks, and 10% in the tuned one on Desk.
- The roofline had 16 s a side, where a steady p99 needs three minutes.
- Two runs gave nothing. Four overloads of the ordinary case on Desk were stopped after 175 s, and the 20 GB gather after
  88 s. Both limits were short, and neither cause was looked into. Overloads at 100 ms and steps of 5 ms were not run.

## The standard load, at a28fd08

`table --no-replay --step-ms 25 --work 1.57 --steady 7 --turns 15`, three times. Each control is
`--case ordinary --load control --steady 0 --turns 12`.

```
in-band 23 100 19.2/67 +4.7±1.9 +3.7±1.1 0.9/2.3 19.5/31 472/-/- 52/-/- 0
lent-spare 21 100 2.1/5.5 +4.4±4.4 +2.8±1.0 3.5/6.8 28/50 687/423/981 42/40/31 0
lent-shared 22 100 2.6/7.6 +9.9±2.2 +9.8±1.9 3.9/7.3 30/44 700/433/891 42/41/32 0
own-spare 23 100 25/47 +1.3±5.4 +2.6±1.1 4.6/14.5 34/56 760/228/392 44/41/31 0
own-shared 21 100 28/63 +6.7±5.0 +6.0±1.4 4.7/10.3 36/80 754/208/378 44/41/32 0
own-shared control 19.9 - -/- -0.9±3.3 -0.8±0.7

in-band 23 100 21/47 +5.2±2.7 +4.5±0.5 1.1/5.9 21/49 450/-/- 55/-/- 0
lent-spare 20 100 2.1/6.2 +6.1±5.4 +3.9±0.8 3.7/9.4 26/60 642/399/979 41/40/32 0
lent-shared 21 100 2.6/8.2 +7.8±4.2 +10.0±2.3 4.0/6.1 29/49 692/405/794 43/41/32 0
own-spare 19.7 100 26/55 +2.2±5.5 +2.1±1.1 4.7/8.9 34/55 685/202/357 44/42/31 0
own-shared 20 100 22/44 +7.1±5.5 +5.8±1.1 3.9/7.4 29/59 620/177/345 44/42/34 0
own-shared control 22 - -/- -2.8±4.0 -0.1±0.8

in-band 25 100 23/55 +3.8±7.2 +4.7±1.4 1.0/6.5 19.8/49 524/-/- 56/-/- 0
lent-spare 23 100 2.8/7.1 +6.2±6.0 +3.4±0.5 4.5/11.3 32/48 777/500/1149 41/40/32 0
lent-shared 21 100 4.0/12.8 +12.4±3.9 +10.8±1.9 5.5/14.3 41/72 878/484/954 41/40/33 0
own-spare 21 100 23/45 +5.7±5.7 +2.7±1.0 4.2/10.4 29/53 695/225/420 44/42/33 0
own-shared 21 100 27/57 +7.5±3.9 +6.0±1.0 5.0/12.8 33/69 809/189/365 43/41/33 0
own-shared control 22 - -/- +0.3±6.2 -0.1±1.0
```

The same with `--step-ms 100 --work 7.44`. At both step times, lent memory used the frames lane, and own memory the
boundary lane. The first lent and shared run served 98.79% during its turns.

```
in-band 94 100 78/143 +2.2±2.6 +2.7±0.6 1.2/12.0 77/143 515/-/- 65/-/- 0
lent-spare 88 100 2.3/6.9 +3.4±5.6 +1.1±0.7 4.1/8.8 92/172 677/363/779 42/41/32 0
lent-shared 104 100 2.8/8.9 +6.4±8.6 +6.1±3.9 4.1/10.0 88/136 725/389/638 42/40/32 0
own-spare 98 100 90/177 +2.6±3.6 +1.4±0.5 5.0/20 106/167 672/135/197 50/46/36 0
own-shared 82 100 81/139 +8.0±5.7 +2.8±1.1 3.5/17.2 93/146 550/106/150 48/44/35 0

in-band 84 100 72/133 +1.7±3.8 +1.7±0.5 0.9/24 56/133 483/-/- 63/-/- 0
lent-spare 90 100 1.9/5.0 +3.6±7.2 +1.6±0.6 3.6/7.0 67/117 582/329/789 41/40/32 0
lent-shared 87 100 3.1/10.6 +4.1±8.7 +5.2±2.1 4.8/7.6 106/172 707/403/786 41/40/32 0
own-spare 86 100 65/118 +2.0±6.5 +2.0±0.9 4.1/15.0 79/140 548/113/182 47/44/30 0
own-shared 91 100 91/154 +5.7±6.7 +2.7±1.1 3.8/16.1 110/154 544/102/139 49/43/30 0

in-band 87 100 82/149 +3.7±4.6 +2.4±0.7 1.1/10.7 80/131 584/-/- 68/-/- 0
lent-spare 92 100 3.2/9.5 +2.7±4.1 +1.4±0.7 5.7/10.0 70/137 844/430/973 41/40/32 0
lent-shared 83 100 3.1/10.4 +4.0±6.2 +4.5±1.7 4.8/16.2 91/193 749/428/749 41/41/32 0
own-spare 75 100 59/104 +2.8±5.5 +2.1±1.1 3.6/11.3 79/110 540/133/195 47/43/30 0
own-shared 73 100 58/108 +2.6±3.7 +2.3±1.1 3.5/15.7 58/122 510/108/156 46/43/30 0
```

## Other solvers and loads, at a3772dc

Here 25 ms is `--step-ms 25 --work 1.8`, and 100 ms is `--step-ms 100 --work 8.3`. Runs that aren't marked as replayed
had `--no-replay`.

```
# --step-ms 800 --work 70 --steady 4 --turns 0; replayed; all four cases used the frames lane
in-band 848 100 1888/2674 - - 1.1/89 1765/2484 624/-/- 150/-/- 0
lent-spare 981 100 2.4/7.8 - - 4.2/7.7 743/1361 715/403/737 42/41/31 0
lent-shared 905 100 2.9/10.2 - - 4.0/7.9 860/1216 753/415/701 42/40/30 0
own-spare 727 100 2.5/8.9 - - 4.2/8.2 548/945 734/398/799 42/41/31 0
own-shared 903 100 3.0/8.4 - - 4.3/9.6 800/1166 765/431/688 41/40/30 0

# --no-bounds --steady 6 --turns 10; 919 and 55 queries were refused
own-shared 27 61.51 165/inf +3.6±5.6 +4.8±3.0 4.0/7.6 33/57 554/101/171 46/41/32 0
own-shared 95 97.74 120/inf +5.2±7.0 +4.4±1.2 3.5/13.2 100/174 516/90/134 48/43/31 0

# --stencil --steady 5 --turns 10; checked in full; 99.49% served in turns
own-shared 0.19 100 1.4/3.4 +10.4±4.2 - 2.7/4.9 47/90 528/282/369 41/40/27 0

# --steady 3 --turns 0, and then --share --steady 2 --turns 0; replayed
lent-spare 26 100 2.4/6.2 - - 3.7/6.0 32/40 707/454/1023 41/40/32 0
own-shared 22 100 22/42 - - 4.0/5.5 42/43 621/177/328 43/41/30 0
own-shared 83 100 2.5/10.4 - - 4.2/8.4 54/82 658/366/722 41/40/32 0

# --share --steady 6 --turns 14, and then the same with --in-place
in-band 85 100 65/119 - - 0.9/3.3 49/100 502/-/- 60/-/- 0
own-shared 91 100 2.3/9.4 +8.7±8.3 +7.1±4.0 4.1/7.4 76/120 622/336/691 41/40/33 0
in-band 98 100 75/135 - - 1.2/8.9 67/109 539/-/- 68/-/- 0
own-shared 97 100 17.1/75 +4.3±8.1 +5.8±1.9 4.4/16.5 100/179 699/242/527 44/41/35 0

# --load subscriptions --load commands --steady 6 --turns 0
lent-spare subscriptions 21 100 7.2/10.7 - - -/- -/- 198/49/129 40/40/30 0
lent-spare commands 22 100 2.5/7.9 - - 4.5/9.7 29/54 884/453/951 41/41/33 0
own-shared subscriptions 79 100 3.8/6.6 - - -/- -/- 218/37/73 40/40/28 0
own-shared commands 96 100 91/159 - - 3.9/18.1 96/165 641/109/172 50/45/34 0
```

`python -m bench boundary --seconds 4` gave a median of 309 µs with a lent frame (mean 360), and 147 with only a ballot (mean 273).

`python -m bench roofline --work 1.8 --rounds 4 --turn 4 --commands 6 --boundary 0` ran at 22.8 ms steps. One core read
21 GB/s and copied 15. A hop took 74 µs, a message 50 µs of CPU, and a sync 0.32 ms.

| Figure | Limit | Bare tree | Livesteer | Over bare | Bare over bare |
|---|---|---|---|---|---|
| 400/s, all served: median, ms | 0.45 | 0.86 | 2.46 | 2.88 (2.74-2.96) | 0.99 |
| p99, ms | 0.84 | 2.71 | 5.92 | 2.18 (2.03-2.40) | 1.00 |
| Gateway CPU, µs | 112 | 233 | 655 | 2.81 (2.65-2.93) | 1.03 |
| Station CPU | 142 | 280 | 409 | 1.46 (1.43-1.49) | 1.02 |
| Agent CPU | 119 | 277 | 931 | 3.36 (3.32-3.40) | 0.98 |
| Tree CPU | 373 | 790 | 1,995 | 2.53 (2.46-2.56) | 1.01 |
| Median ack, ms | 0.47 | | 4.26 | | |
| Median confirmation, ms | 12.49 | | 27 | | |
| 4,000/s, 89.19% served: median, ms | 0.45 | 0.91 | 62 | 67 (46-90) | 0.68 |
| p99, ms | 0.84 | 5.42 | Infinite | | 0.74 |
| Gateway CPU, µs | 112 | 123 | 245 | 1.98 (1.81-2.29) | 0.92 |
| Station CPU | 142 | 150 | 71 | 0.47 (0.41-0.55) | 0.88 |
| Agent CPU | 119 | 135 | 264 | 1.96 (1.78-2.09) | 1.00 |
| Tree CPU | 373 | 408 | 580 | 1.42 (1.33-1.53) | 0.93 |

## Longer turns and capacity, at 8cb4739

All are `table --no-replay --step-ms 25 --work 1.9`.

```
# --steady 0 --turns 45; the first is void, since the host kept back 0.23 cores
lent-spare 27 - -/- +3.5±2.4 +4.3±1.7
own-shared 27 - -/- +5.8±1.1 +5.0±0.6

# --steady 4 --turns 12
lent-spare standard:2000 26 100 5.2/30 +10.1±4.2 +4.1±1.0 10.7/38 52/95 402/191/490 47/43/40 0
own-shared standard:800 24 100 28/58 +7.4±4.7 +6.3±1.4 4.8/9.5 36/50 509/123/186 47/43/31 0
in-band standard:800 28 100 32/93 +6.9±2.6 +6.9±1.6 1.1/31 29/78 521/-/- 65/-/- 0

# --steady 3 --turns 24; 2,007 a second were served at a p99 of 4,715 ms, and 10.36% in turns
lent-spare tenfold 26 25.21 inf/inf -0.3±5.6 +2.9±1.2 469/1851 1594/3089 124/5/19 85/54/41 0
```

## Six ranks

These ran on 12 cores of a busy machine, with `--nodes 2 --ranks-per-node 3 --patches 2925 --no-replay`.

The first are from `python -m bench versus --source dc2d7c2 --source 61162b4 --source . --work 1.3 --step-ms 25 --case tuned
--case ordinary --steady 8 --turns 0` at a28fd08. The overloads that follow are at the same work, with `--steady 5 --turns 24`.
A time limit stopped them before the ordinary case had finished.

```
dc2d7c2:
lent-spare standard 13.6 100 3.0/14.0 - - 3.7/7.8 23/62 654/343/761 48/28/170 0
 UNSOUND: the host kept back 0.17 cores
own-shared standard 13.5 0 inf/inf - - 2.9/4.2 21/35 214/29/76 38/25/82 0
 served 0/s at a p99 of -; 3172 x overloaded; 36 x unavailable
61162b4:
lent-spare standard 12.5 99.9 10.8/26 - - 3.1/7.8 26/39 557/287/393 45/42/91 0
 served 395.5/s at a p99 of 26; 3 x stale
own-shared standard 12.5 17.99 inf/inf - - 3.4/5.9 32/67 264/45/76 44/43/91 0
 served 71.2/s at a p99 of 1328; 1556 x overloaded; 1026 x overloaded
.:
lent-spare standard 12.3 100 1.6/4.8 - - 3.4/5.6 15.4/25 527/245/406 45/40/32 0
 frames lane, charged upkeep 0.8 commands 0.2 frames 1.1 answers 0.0 agents 0.5
own-shared standard 13.6 100 15.2/95 - - 3.5/5.3 23/62 484/152/246 44/42/35 0
 boundary lane, charged upkeep 0.8 commands 0.2 frames 0.1 answers 2.0 agents 0.4
dc2d7c2:
lent-spare standard 13.6 100 2.2/5.6 - - 3.2/5.0 20/35 628/284/770 47/27/84 0
own-shared standard 13.7 0 inf/inf - - 2.8/4.1 23/48 210/29/86 41/26/83 0
 served 0/s at a p99 of -; 3215 x overloaded; 35 x unavailable
61162b4:
lent-spare standard 14.0 99.93 9.9/26 - - 3.3/5.7 27/42 569/285/371 44/42/90 0
 served 407.4/s at a p99 of 26; 2 x stale
own-shared standard 12.9 19.28 inf/inf - - 3.2/8.1 27/77 269/46/73 43/42/90 0
 served 78.6/s at a p99 of 1005; 1618 x overloaded; 1010 x overloaded
.:
lent-spare standard 13.1 100 1.7/6.0 - - 3.5/5.8 17.6/35 554/258/436 42/40/32 0
 frames lane, charged upkeep 0.8 commands 0.2 frames 1.3 answers 0.0 agents 0.6
own-shared standard 14.3 100 14.9/48 - - 3.6/9.3 21/41 501/164/287 43/41/34 0
 boundary lane, charged upkeep 0.9 commands 0.2 frames 0.1 answers 2.0 agents 0.6
dc2d7c2:
lent-spare standard 14.3 100 2.3/7.3 - - 3.2/8.6 19.4/37 658/295/738 48/27/84 0
own-shared standard 13.9 0 inf/inf - - 3.4/5.5 21/52 244/35/88 40/25/82 0
 served 0/s at a p99 of -; 3163 x overloaded
61162b4:
lent-spare standard 13.2 99.9 8.3/25 - - 3.7/7.6 27/35 593/302/396 44/42/90 0
 served 400/s at a p99 of 24; 3 x stale
own-shared standard 13.2 10.61 inf/inf - - 3.7/6.3 31/79 249/35/66 44/42/90 0
 served 42.5/s at a p99 of 1562; 1667 x overloaded; 1148 x overloaded
.:
lent-spare standard 13.3 100 1.8/6.2 - - 3.8/11.9 20/40 604/275/503 42/40/32 0
 frames lane, charged upkeep 0.9 commands 0.2 frames 1.2 answers 0.0 agents 0.6
own-shared standard 14.6 100 15.0/116 - - 3.6/7.5 18.0/87 495/139/294 47/43/37 0
 boundary lane, charged upkeep 0.9 commands 0.2 frames 0.1 answers 2.1 agents 0.6
lent-spare tenfold 12.6 34.47 inf/inf +5.4±2.9 +5.6±1.2 79/110 228/307 124/14/40 60/51/46 0
 frames lane, charged upkeep 0.8 commands 0.2 frames 0.9 answers 0.0 agents 0.9; served 2774/s at a p99 of 471; 23657 x overloaded; 2642 x overloaded; 46.63% served in turns
lent-spare costly 12.9 8.54 inf/inf +3.4±3.7 +4.9±1.4 3.8/16.2 31/76 208/86/389 74/56/56 0
 frames lane, charged upkeep 0.9 commands 0.2 frames 1.1 answers 0.0 agents 1.9; served 130.6/s at a p99 of 860; 3931 x overloaded; 3062 x overloaded; 8.14% served in turns
lent-spare gathers 12.5 32.29 inf/inf +4.2±3.4 +5.0±1.3 90/198 209/436 121/14/42 74/56/56 0
 gathered 0.053 GB/s; frames lane, charged upkeep 0.9 commands 0.2 frames 1.2 answers 0.0 agents 1.4; served 2608/s at a p99 of 417; 23751 x overloaded; 2747 x overloaded; 35.77% served in turns
lent-spare runaway 12.5 100 3.4/13.7 +1.4±2.5 +3.9±1.0 4.3/12.3 26/51 896/350/1893 74/56/56 0
 the runaway got 228.8/s; frames lane, charged upkeep 0.9 commands 0.2 frames 1.2 answers 0.0 agents 1.8
lent-spare storm 11.9 100 1.8/12.4 +3.3±5.6 +4.2±1.3 inf/inf inf/inf 2351/517/927 74/56/56 0
 frames lane, charged upkeep 0.9 commands 1.2 frames 1.5 answers 0.0 agents 0.8; served 103.6/s at a p99 of 12.4; 6482 x command refused; 3405 x command refused; the load was sent up to 10 ms late
```

The overloads again, at a3772dc with `--work 2.7`:

```
lent-spare tenfold 22 36.84 inf/inf +3.9±1.4 +4.0±0.5 73/104 224/335 126/14/42 79/56/46 0
 frames lane, charged upkeep 0.4 commands 0.4 frames 1.0 answers 0.2 agents 0.8; served 2927.2/s at a p99 of 393; 22675 x overloaded; 2413 x overloaded; 32.21% served in turns
lent-spare costly 22 11.85 inf/inf +3.1±1.9 +3.2±0.7 4.9/24 44/71 247/110/558 84/56/65 0
 frames lane, charged upkeep 0.5 commands 0.3 frames 1.0 answers 0.0 agents 2.2; served 178.2/s at a p99 of 389; 3408 x overloaded; 3193 x overloaded; 8.52% served in turns
lent-spare gathers 22 39.53 inf/inf +3.5±3.1 +3.3±2.1 76/123 231/326 122/15/44 84/56/62 0
 gathered 0.062 GB/s; frames lane, charged upkeep 0.6 commands 0.2 frames 1.3 answers 0.0 agents 1.5; served 3163.4/s at a p99 of 401; 21650 x overloaded; 2543 x overloaded; 2.77% served in turns
lent-spare runaway 23 100 3.2/13.2 +2.5±6.1 +3.4±1.9 4.4/7.9 32/50 802/293/1912 84/57/62 0
 the runaway got 283.4/s; frames lane, charged upkeep 0.6 commands 0.2 frames 1.3 answers 0.0 agents 1.9
lent-spare storm 22 100 2.1/17.9 +4.4±2.5 +4.9±1.1 inf/inf inf/inf 1994/595/1098 84/57/62 0
 frames lane, charged upkeep 0.6 commands 1.4 frames 1.5 answers 0.0 agents 0.7; served 101/s at a p99 of 17.9; 6331 x command refused; 3425 x command refused
own-shared tenfold 23 5.96 inf/inf -1.9±5.3 -1.6±4.2 860/1462 2114/3200 125/3/3 80/59/42 0
 boundary lane, charged upkeep 0.6 commands 0.1 frames 0.1 answers 1.2 agents 0.1; served 477.4/s at a p99 of 2184; 17718 x overloaded; 14230 x overloaded; 0.37% served in turns
own-shared costly 23 4.19 inf/inf +3.9±3.0 +3.8±1.9 6.3/21 33/55 185/40/47 78/59/48 0
 boundary lane, charged upkeep 0.6 commands 0.2 frames 0.1 answers 2.7 agents 0.2; served 61/s at a p99 of 688; 3835 x overloaded; 3130 x overloaded; 3.6% served in turns
own-shared gathers 23 9.3 inf/inf -2.9±3.8 -3.2±4.2 992/1431 2117/3010 125/3/4 87/59/56 0
 gathered 0.002 GB/s; boundary lane, charged upkeep 0.7 commands 0.1 frames 0.1 answers 1.5 agents 0.2; served 743.6/s at a p99 of 2130; 17065 x overloaded; 14474 x overloaded; 0.59% served in turns
own-shared runaway 23 100 24/45 +5.7±2.8 +7.2±1.4 4.5/12.0 34/52 1214/270/451 97/59/56 0
 the runaway got 25.8/s; boundary lane, charged upkeep 0.7 commands 0.2 frames 0.1 answers 2.5 agents 0.2
own-shared storm 23 100 26/120 +6.0±3.3 +7.8±1.5 14881/23910 14909/23947 3071/309/562 97/59/56 0
 boundary lane, charged upkeep 0.7 commands 1.9 frames 0.1 answers 1.1 agents 0.2; the load was sent up to 82 ms late
```

Memory, at a3772dc with `--step-ms 100 --steady 8 --turns 0`. It includes the patches that the load's commands refined.

```
lent-spare standard 102 100 4.1/14.1 - - 5.1/11.8 98/159 546/248/382 44/42/33 0
 9.3 fields of memory over bare; frames lane, charged upkeep 0.2 commands 0.2 frames 0.4 answers 0.0 agents 0.4; the load was sent up to 8 ms late
own-shared standard 105 100 86/159 - - 4.9/14.9 96/164 416/58/74 45/44/30 0
 15.0 fields of memory over bare; boundary lane, charged upkeep 0.2 commands 0.2 frames 0.1 answers 0.9 agents 0.1
```
