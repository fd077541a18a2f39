# The peers

Both peers run the same Saltmarsh on the same cores, use Livesteer's kernels and the solver's speed bounds, and speak
its client protocol. So one load generator and one checker serve all three. Neither logs commands.

**In-band.** Rank 0 polls and broadcasts at each boundary, ranks evaluate what touches their cover, and rank 0 gathers.
Planning, merging and encoding are in a server on spare cores, which is kinder than the usual form of the pattern.

**ADIOS2 SST.** Ranks publish four fields at every step, and a reader pulls runs of rows for all waiting queries from
the newest step. Each rank has its own stream, so that the solver keeps the socket transport of the bare run.

Commit d22f933, Desk, 25 ms steps, 32 AMD EPYC cores, six runs of 3 s; medians, with ranges:

| | Livesteer | In-band |
|---|---|---|
| p50 at 400/s | 2.6 ms | 23 ms |
| p99 at 400/s | 7.3 ms (5.7 to 13.8) | 56 ms (44 to 85) |
| Added step time at 400/s | 4.5% ± 1.2 | 8.1% ± 2.0 |
| Served of 4,000/s, fresh and whole | 2,870/s (1,490 to 3,990) | 0/s (0 to 3,760) |
| p99 at 4,000/s | over 1% failed, in every run | over 1% failed, in every run |
| Added step time at 4,000/s | 9.5% ± 1.4 | 106% ± 27 |

No answer was wrong. Livesteer missed its 2% at standard load, and both its 5% and its 50 ms at 4,000/s. The machine's
host was busy in some runs, which widens the ranges.

This in-band peer is slower than the pattern's floor of about one step, and it has not been profiled. One earlier round
on another machine, at 21 ms steps, had a p99 of 40 ms. At 4,000/s it answered most queries, but too late to be fresh.
Its server is a single process, which may be a limit there as well as the ranks. Treat the ratio as an upper estimate.

SST has had one round only, on a busy machine: at 400/s, a p50 of 27 ms and a p99 of 78 ms, with all 1,600 answers
right. Its steps took 47 ms, at a `--work` that gave 26 ms bare a minute before. Its reader used 90% of a core.

Not measured yet: the peers at 5, 100 and 800 ms steps, where in-band should win at 5; their capacity within 5%.
