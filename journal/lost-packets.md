# Lost packets made the slowest replies

## The problem

On 128 nodes at 170d221c the p99 was 582 ms against a target of 512, and 4% of replies beside a gather were stale. We had blamed the bytes: a step's answers come at once, on links that are half full.

## How we knew

The client's records give each reply's delay after the boundary that it names.

| In ms, over 200 s | Median | p90 | p99 |
|---|---|---|---|
| A probe | 33 | 72 | 129 |
| A line, of 6 kB | 52 | 99 | 182 |
| A window, of 500 kB | 67 | 119 | 228 |
| A maximum of the whole domain, of a few bytes | 106 | 177 | 292 |

So the size of a reply matters less than how many nodes it needs. Three things pointed to TCP's least wait before a resend, which is 200 ms and doubles:

- Counted in bins of 20 ms after their step's median, replies fell off to 43, rose to 77 at 180 to 200 ms, and fell again.
- In the worst step, 15 clients got their last replies at 300 to 320 ms, and the rest by 110. That is one gateway's share, behind one stalled link.
- Beside the gather the slowest acks took 208, 214, 231, 234, 320, 403, 406 and 805 ms. One connection stood still for 2 s while the others flowed.

The kernel's counters were not kept, so that is an inference.

## The change

Each link between machines asks for a least wait of eight round trips, and at least 20 ms. That needs Linux 6.15. It also asks that the wait not double while few packets are in flight, which older kernels have too.
A client that is 25 ms away or more keeps the usual least wait. So do gathers' streams, which therefore give way, and etcd's links, which are not ours.

`bench apart --link-mbit` now caps each machine's link behind a queue of 400 kB. These ran in turn, on five cores of a busy machine:

```
LIVESTEER_LANE=boundary python -m bench apart --nodes 2 --node-cores 1 --stations 2 --budget 0.5 --work 5 --link-mbit 1600 --run ordinary=standard/20,gather/20
```

| | Before | After |
|---|---|---|
| Standard load: step, ms | 192, 186 | 203, 148 |
| Stale replies, of 8,000 | 75, 98 | 0, 0 |
| p99 of those served, ms | 503, 467 | 361, 252 |
| Beside gathers: stale replies | 96, 354 | 6, 0 |
| p99 of those served, ms | 681, 956 | 349, 561 |
| Ack p99, ms | 382, 181 | 116, 273 |

In the last run the load itself was sent up to 153 ms late. The two options were timed together.

## Weighed and left

| Idea | Why not |
|---|---|
| A lossless codec | It [gains 1.4 times](query-path.md#compressing-windows) on a real field. A stage's windows are of witness fields, which are nearly constant, so it would have shown a gain that no user gets |
| Small replies first | A window comes only 15 ms after a line, and the slowest 1% had every kind in it |
| Fewer streams for a gather | [No number of them](wide-and-full.md#wide-at-94cb5d60) had left every reply fresh |
