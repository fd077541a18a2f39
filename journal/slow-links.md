# A flood over a slow link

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

## What is left

- At 8 MB/s the 4 MB take half a second, and in the simulator a third to a half of a flood's replies are stale.
- Nothing slows admission when only the way out to clients is slow. The front's limit of 48 MB unsent bounds that.
- One stalled station among several still frees its flights' places, as a frozen one must.
- The agent's 169 MB on the 32 machines was not reproduced.
