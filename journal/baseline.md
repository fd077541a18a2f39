# The baseline: commit dc2d7c2

The first commit at which the Desk size ran end to end and passed the checker. Later versions are measured against it:

```
python -m bench desk --step-ms 25 --rounds 2
python -m bench desk --step-ms 100 --rounds 1
```

Each line was run six times on an otherwise idle virtual machine with 32 AMD EPYC cores, on Python 3.11. Desk is 16
ranks at one a core, on 4 local nodes, with 7,800 patches of 32x32. Frames were lent, ownership followed the curve, and
each agent had a spare core. There was one station, and one gateway on SQLite. The load was the standard one: 40
clients, 400 queries and 4 commands a second, for 5 s a round after 1 s of warm-up.

Waits are the median of the six runs, with their range. Step times are means over all rounds, with 95% intervals.

| | 25 ms steps (12 rounds) | 100 ms steps (6 rounds) |
|---|---|---|
| Query p50 | 4.1 ms (3.7 to 4.6) | 4.2 ms (3.8 to 4.6) |
| **Query p99** | **14.1 ms** (11.7 to 26.1) | **15.0 ms** (12.4 to 17.9) |
| Window p99 | 15.6 ms (12.8 to 29.6) | 17.9 ms (13.9 to 21.1) |
| Slowest ack of a run's commands (about 40; about 20) | 11.6 ms (9.6 to 17.4) | 13.0 ms (9.2 to 18.7) |
| Slowest confirmation of those | 80 ms (65 to 85) | 269 ms (168 to 290) |
| Step: bare, replayed, steered | 26.0, 25.9, 27.6 ms | 100.6, 102.5, 106.2 ms |
| **Added step time** (steered over bare) | **6.3% ± 3.3** | **5.7% ± 5.8** |
| Of which the solver's work for commands | -0.3% ± 2.6 | 1.9% ± 4.4 |
| CPU of a core: agent, station, gateway | 16%, 19%, 34% | 13%, 18%, 35% |
| Anonymous memory: agent, station, gateway | 77, 29, 50 MB | 76, 29, 48 MB |
| Refused, partial, stale or lost | 0 of 23,979 | 0 of 11,994 |
| Answers equal to the replay, warm-up included | 28,800 of 28,800 | 14,400 of 14,400 |

## Against the targets

- The first aim, a p99 of 25 ms, is met in five runs of six at 25 ms steps, and in all six at 100 ms. The final target,
  10 ms, is missed in every run.
- The overhead of 5% is not shown: the mean is above it, and the interval is too wide to say more. The target of 2% is
  missed at 25 ms steps.
- Acks are within 20 ms. Confirmations are within 2 steps + 50 ms at 25 ms steps, but not in three runs of six at 100 ms.

The load generator's own lateness is in the waits: 0.4 ms at the median and 1.5 ms at p99.

Figures don't carry between machines. `--work` for a 25 ms step was about 1.3 on this one, and over 2 on another with
the same kind of processor, where one round gave a p50 of 2.7 ms and a p99 of 10.1 ms. So compare two commits in turn on
one machine.

## Against it: commit fc387e6

Three runs of each, in turn, on one idle machine: `python -m bench desk --step-ms 25 --rounds 1 --no-overhead`.

| | p50, ms | p99, ms |
|---|---|---|
| dc2d7c2 | 2.7, 2.5, 3.1 | 10.4, 7.3, 9.1 |
| fc387e6 | 3.2, 2.8, 2.3 | 8.9, 6.9, 6.3 |

The ranges overlap, so at standard load the gain is small at best. It shows at capacity: see `speed-tree.md`.

In the same runs a 3 GB gather ran at 1.9 to 2.4 GB/s, and steps grew by 33, 11 and 16% while it streamed. An agent with a
core of its own isn't paced, and this solver is bound by memory; the gateway and the client shared that memory too. We
have not separated the three. A rank's extra memory with lent frames, from one run of 2 ranks with 1,950 patches each, was
8.6 copies of a field. Three are the third buffer of the alternating fields. We take the rest to be the spare copies of the
two static fields and buffers that regrids leave idle, but have not counted them.
