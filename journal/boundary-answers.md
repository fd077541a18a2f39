# What answering costs a rank

## The problem

With four ranks on a core and 80 ms steps, the sensor charged 2.3% of the step to answers under the standard load, of 6.1% in all. The aim was half of that, with the same replies.
A rank spent about 300 µs a step in kernels and 230 in the Python around them. The stencil has just emptied its caches, so each Python function that runs costs 3 to 20 µs.

## The instrument

`experiments/speed/answering.py` deals Saltmarsh's 11,712 patches to 24 ranks, and has each answer through a real board and outbox after a pass over 64 MB. It prints a digest of the replies, which no change below altered.
It leaves out about 100 µs of the boundary's own bookkeeping, which the sensor also charges to answers.

The machine was busy, and the same code read from 460 to 730 µs within half an hour. Even runs side by side on two cores differed by 20%, and once showed a gain as a loss.
So every pair below comes from source trees that took turns on one core, a rank at a time. Compare figures only within a row.

## Each change's gain

Microseconds a step on the mean rank, with 35 queries from three gateways.

| Change | What was timed | Before | After |
|---|---|---|---|
| A window's rows go on a conveyor: their memory is asked for 16 rows before they are copied. Lines use it too | Windows, kernels only | 202 | 172 |
| Less work for each patch of a window: a guess at its first sample that is nearly always right, each level's origin found once, and scratch memory that is used again | The same run | 172 | 125 |
| Gateways share a boundary's bounds and summaries, the audit keeps to its rate, a rank reads a derived field's result in place, and a question that misses reads no clock. These were not timed apart | Maxima | 366 | 292 |
| An extreme's first pass stops at the first patch that is wholly in the region. It derives 22% fewer cells in 10% fewer calls | Maxima, with no audit; the busiest rank went from 397 to 290 | 142 | 134 |
| That, with large fields audited every 2 s, and a shorter path to an array | Maxima | 292 | 244 |
| The shorter path alone | Probes | 99 | 99 |
| One native call reads the board, answers and writes the labels (as a prototype) | Everything | 465 | 409 |

| All of them | Idlest rank | Mean rank | Busiest rank | Busiest core |
|---|---|---|---|---|
| 35 queries a step | 442 to 247 | 729 to 423 | 1,421 to 932 | 3,902 to 2,332 |
| 10 queries a step | 160 to 96 | 348 to 204 | 803 to 522 | 2,065 to 1,263 |

That is 40% off, not half. Agents and the in-band peer use the same kernels. With equal bytes out, windows, lines and probes took 27% less on a node of four ranks, 25% less on listed patches, and 8 to 13% less on one patch of 2,048 by 2,048.

## On real processes

This is the sensor's charge for answers in `python -m bench apart --budget 0.2`, in % of the step, with the five commits reverted and in place. Each figure is one run of 10 or 12 s with a seed of its own, on a host that was busier than when it read 2.3. All queries were served.

| Case | Before | After |
|---|---|---|
| Four ranks a core, steps of 93 to 99 ms | 2.7, 2.6 | 1.8, 1.7 |
| Six ranks in lockstep with a core each, 30 ms steps | 2.3 | 1.8 |

The aim of 1.1 was missed. In the run that read 2.7, a faulty revert had turned the audit off. In all of them, ranks that share a core also share one audit's rate (120b51f2). Desk was not run.

## What we had wrong

**The audit of bounds was a fifth of the cost, and we had not listed it.** It ran inside a maximum twice a second, so it showed as NumPy's time in the kernels. Its blocks fell just short of the allowance, so it read a second one, and twice the 1 MB a second that the manual states.
It now carries any excess over, and works in blocks that stay in the cache. A field of 8 MiB or more takes at least 8 s to go round, so it is audited every 2 s at the same rate. That takes 38 µs a step, from about 110.

**Windows were as much bound by instructions as by memory.** With warm caches they still took 98 of their 202 µs. A window over the whole domain takes about five samples from each patch, so the work for a patch counts for more than its cells.
The conveyor had been tried before and gained nothing ([views-busy](views-busy.md)). It gained nothing in our first runs either, until the two versions took turns.

**We judged the native call not worth its C,** at an estimated 25 µs, and cached bounds and arrays in Python instead. A prototype then gained 56, and made that cache needless.
The price is that the sizes of a ring and a label are written in both languages, and that a test can no longer stop a rank between two loads. A forked agent now races the reader. That test notices if either check for an overwritten batch is removed, but not the check for a new run.

## What lost

| Tried | Result |
|---|---|
| Prefetching into the second cache and not the first | 264 µs against 192 |
| Prefetching as for data that is used once | No difference |
| 8 or 32 rows on the conveyor | 129 and 125 µs, against 125 for 16 |
| Not prefetching the outbox's lines | 134 against 125 |
| Zeroing the outbox first, so that no line of it has to be read | 5.4 to 5.7 ns a line against 2.7, in a loop of its own |

Streaming stores were not tried, since a row of a patch covers few whole lines. This host gives shared memory no huge pages. The outbox now maps all its pages as it grows, which was not timed.

**A rank that cannot hold the maximum still derives its best patch.** It could learn on the board that another has done better. But a reply with that other rank missing would then be wrong about the ranks that it has.

## What is left

Before the native call, the mean rank's 404 µs were about 200 in kernels, 38 in the audit, 35 in a derived field's function, 30 in fetching arrays, 25 in fetching bounds, 10 in tables, and 60 around the board and outbox.
The kernels' profile is now flat, but for stalls on a window's prefetches. A cold line took 3.5 ns here in sequence, and 6 to 11 with gaps between. The bookkeeping around the lane took another 100 µs in a real run. Beyond those, a rank has to answer at fewer boundaries.
