# Ignoring the solver's bounds

A bound that turns false gives a wrong maximum until the audit meets it ([bug 338](bugs/bug-338-false-bounds.md)). The only cure is to use no bounds, and read the cells.
An early commit served 62% of the standard load that way, so we expected it to starve. With today's kernels it didn't, at the one size that three cores could run.

```sh
python -m bench table --quick --work 2.1 --step-ms 25 --case lockstep --nodes 1 --ranks-per-node 2 --patches 976 --no-bounds
```

| Three runs of each, in turn, on a busy machine | Served, % | p99, ms | Added, % | Charged for answers, % |
|---|---|---|---|---|
| With bounds | 100 | 50, 47, 44 | 5.5 ± 1.1, 4.7 ± 0.8, 4.5 ± 0.5 | 1.7, 1.7, 1.5 |
| Without | 100 | 81, 95, 82 | 5.6 ± 1.3, 5.0 ± 0.9, 4.3 ± 0.8 | 1.9, 2.1, 1.9 |

The bench called the first run unsound, as the host kept back 0.37 cores. In the tuned case, with one rank of 1,952 patches, the p99 was 10.2 and 7.3 with bounds, and 10.7 and 8.9 without.

That nearly doubles an ordinary run's p99, but starves nothing, so we built it and meant to keep it. That was wrong: two ranks with a core each are too easy a case.

Four ranks on a core have no room in the budget. These are alternate runs on a quiet 32-core EPYC, with two nodes of 12 ranks on three cores each, and private arrays.

| Queries a second | With bounds | Without |
|---|---|---|
| 400: served, % | 86.7, 100, 100 | 30.5, 28.7, 40.9 |
| 400: step, ms | 193, 149, 168 | 144, 178, 138 |
| 200: served, % | 100, 100, 100 | 93.5, 80.6, 100 |
| 200: p99 of those served, ms | 291, 271, 287 | 756, 1,460, 677 |

**It starves the standard load, so it was not kept.** Bounds stay something that a solver must choose to give.
