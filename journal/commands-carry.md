# Entries that ride in the ballot

## The problem

An entry applied only once every rank had held it when it voted. Ranks that share a core reach the reduction one after
another, so the first may vote early in the step, and most commands then missed a boundary. On 128 machines the median
confirmation took 1.6 steps, and the p99 1,279 ms at 360 ms steps and 2,480 at 433, against two steps and 100 ms.

## Options

| Option | Result |
|---|---|
| Vote again at once when ranks differ | Not built. At 4 commands a second most long steps would have a second reduction, which at 12 ms is 2% of their time |
| Relay at once | [relay](relay.md) measured it. It has the same cost, and needs one more collective |
| **Put the entries themselves in the reduction** | Chosen. The last rank to vote holds all that came before the boundary, and a minimum against infinity copies its words to the rest |

A float takes seven bytes, under a fixed highest byte that keeps it positive and finite. A stock write has about 175 bytes,
so it takes 28 words with its length and hash. Every rank checks what it reads against the hash chain, and the least and
greatest hash of all holders must be equal, as in the rest of the ballot. Large entries and those with arrays go as before.

The room must be there at every step, since no rank knows beforehand that it is needed. It is 256 words from 100 ms steps, 64 from
10 ms, and none below. Under MPI, two ranks with cold caches took 45.5 µs to reduce 80 words, 47.6 with 64 more and 48.6 with 256 more.
Writing one entry took 34 µs and reading it 41, which only a ballot with a new command pays.

## What it gains

`python -m experiments.speed.confirm_wide` models that run, with ranks that vote up to 70% of a step early. Each row is 2,516
commands, at mean steps of 375 ms, or 361 in the last two.

| From sending to the outcome, ms | Median | p90 | p99 |
|---|---|---|---|
| Before | 563 | 1,199 | 2,263 |
| With [the overdraft](commands-overdraft.md) | 560 | 1,137 | 2,116 |
| And carried entries | 347 | 941 | 1,653 |
| If the solver's refines took no time (`--refine-ms 0 --step-ms 295`), not carried | 451 | 628 | 737 |
| The same, carried | 217 | 445 | 542 |

The first row is near the real run's 593 to 702 and 1,279 to 2,480. A silent agent no longer costs small commands a relay, either.

## What is left

The p99 is now the solver's own work. A tenth of the commands refine, each refine regrids for about 350 ms inside the boundary, and
a command can wait for those of the boundary before, then for a step, and then for those of its own boundary. So it
still misses two *mean* steps and 100 ms, though by the last row steering's part is 1.5 steps.

Receipts could be written before each reaction, in place of at `publish`. That would take one regrid off that path, which is not
enough for the target. It would also tell a client that a refine had been applied before the mesh had changed, so it was not built.
