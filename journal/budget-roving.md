# Spreading an agent over its ranks' cores

In-band gets 5% of every core. An agent with no core of its own got 5% of one, since the kernel wakes it where it last ran
and the step waits for that rank. If it took a little from each rank, four ranks could pay for up to four times the work.

## First look

Two nodes of 4 ranks, 1,000 queries a second and a 10% budget, on a busy machine. One run each.

| Way | Price found by trials | p99 of those served |
|---|---|---|
| Stay | 0.60 to 0.73 | 645 ms, with refusals |
| Pin to the next core after 0.3 ms | 0.44 | 33 ms |
| Rule out the cores just used, and let the kernel choose among the rest | 0.23 | 7 ms |

The last also lets the kernel find a rank that is blocked. It looked like a gain of three times, and **it was not**: the
price fell partly because the agent's CPU time rose, by two thirds, as each move left its caches behind.

## Measured by turns

One node of 4 ranks, 25 ms steps and 200 queries a second, which is about the busiest Desk node's share. Each row is three
8-core virtual machines with 25 turns each; a machine's figure is good to about 2 points. The variants are in
`experiments/speed/variants/`.

| Variant | Added, % | p99, ms |
|---|---|---|
| No budget, stay (`rest:0+price:0.01+visit:inf`) | 6.6, 5.6, 6.8 | 6 |
| No budget, visits of 0.3 ms | 5.4, 4.9, 6.6 | 7 |
| **No budget, visits of 1 ms** | 4.3, 5.7, 5.0 | 6 |
| Budget, visits of 0.3 ms | 5.0, 3.1, 4.7 | 297 to 633 |
| The same, with no batching (`rest:0`) | 4.5, 6.5, 4.0 | 6 to 231 |
| In-band | 2.7, 1.2, 3.6 | 28 to 32 |

Visits of 1 ms save about a point in six, and were kept. Batching stayed too: it costs waits, but on one-core machines
waking is most of an agent's time.

**In-band still costs half as much here.** With no queries at all we add 2.2 to 2.5% on shared cores, against 0.8 with a
spare one, because the agent handles every frame just when the ranks are busiest. Only answering inside the ranks would
avoid that, and the ranks would then need the compiled kernels and would run users' views. That was not built.

On one-core machines we also tried yielding after each answer, so that a rank with a message to pass on goes first
(`polite`). On 32 machines it served 45 and 51 queries a second against 59 and 53, and was dropped.
