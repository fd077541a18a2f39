# A flood over a slow link

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem

On 32 machines with links of about 0.1 GB/s, 8,000 queries a second beside gathers took the one station to 257 MB. Twice it
dropped its link to the gateway for 96 MB unsent. Only 477 a second were served fresh, and 2,564 timed out.

The simulator, given a rate for a path, showed two causes. `tests/overload/test_slow_links.py` has both.

| Cause | Change | Most unsent at 50 MB/s |
|---|---|---|
| A link that stalls for 0.1 s looks like a frozen station. Flights that wait for one give up their places, so a whole flood went down the tree | They keep their places while every child is quiet, since there is then nobody else to keep busy | 101 MB, now under 8 |
| The window counts CPU time, and is widest after a calm. Each flood began with several steps' worth of bytes | The answers expected are limited to 4 MB, or to what has lately arrived in 50 ms. That rate is kept through a calm | 18 MB, now under 8 |

The limit on bytes alone left the first at 97 MB. That these were the causes on the 32 machines is inferred: that run has not
been repeated.

## Before and after

Real processes ran in a network namespace whose loopback had `tbf rate 600mbit burst 100k latency 3ms`, which drops packets.
Seeds 2, 3 and 4 ran in turn, on 6 cores. The first had 100 ms in place of the 50.

```
python -m bench turns --nodes 1 --ranks-per-node 1 --patches 3900 --work 3 --regrid-every 2 --turn 2.5 --turns 3 \
    --lead-in 1 --settle 0.4 --overload-rate 4000 --load gathers --seed 2
```

| | Before | After |
|---|---|---|
| Served fresh, a second | 152, 221, 201 | 273, 363, 282 |
| Their p99, ms | 3,921, 4,261, 4,611 | 314, 454, 605 |
| Stale replies | 622, 398, 1,106 | 73, 44, 31 |
| The p99 of refusals, ms | 393, 346, 123 | 11, 59, 27 |
| The p99 of acks, ms | 102, 10, 17 | 12, 32, 65 |
| The station's memory, MB | 71, 54, 46 | 43, 46, 42 |

With `latency 50ms` one pair showed no clear gain: 315 and 347 a second, with 56 and 107 stale.

With no limit on the link and a spare core, a tenfold flood got 2,065, 2,015 and 1,812 a second before, and 2,137, 1,765 and 1,830
after. On shared cores it got 185, 175, 76 and 123 before, and 79, 146, 170 and 30 with the limit on bytes. That is too noisy to
show that the limit is harmless there, so shared cores don't have it.

## Longer stalls, and a flood's start

`python -m experiments.slow_links 2000 48` repeats the floods on other seeds than the tests', and with stalls. Traces showed three faults.

| Cause | Change |
|---|---|
| Once a stalled link had been silent for 0.7 s no child was expected, and flights gave up their places after all. The whole queue became second tries, which are never shed | They keep their places then too |
| Every flood began with 4 MB in flight for 0.15 s. Reports of new steps waited behind them, and some replies were three steps old | The floor falls to 1 MB at the first sample of a full link, and stays there |
| The time to retry came from a caller's use over 5 s, which is low early in a flood. All eight clients held off at once, and the link stood idle | It comes from the fair share |

| At 50 MB/s, from seed 2000 | Before | After |
|---|---|---|
| Seeds outside the limits of `test_each_flood_over_a_slow_link_is_served_fresh_or_refused`, of 48 | 27 | 0 |
| Served in its two floods | 769 to 984 | 1,294 to 1,336 |
| The longest wait with a stall of 0.5 s, in 24 seeds | 3.7 s | 1.05 s |
| With a stall of 1 s; queries that failed | 4.7 s; 7,159 | 1.6 s; 0 |

## What is left

- At 8 MB/s the 4 MB take half a second, and in the simulator a third to a half of a flood's replies are stale.
- A flood that begins in a stall is cut only after it, so those refusals are as late as the stall is long. Replies just after a
  stall can be up to four steps old.
- Nothing slows admission when only the way out to clients is slow. The front's limit of 48 MB unsent bounds that.
- One stalled station among several still frees its flights' places, as a frozen one must.
- The agent's 169 MB on the 32 machines was not reproduced.
