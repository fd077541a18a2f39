# Where the step time goes with lent frames and a spare core

**The target of 2% is missed. At standard load and 25 ms steps the figure is about 5%, and at 3,000 requests a second
about 6%, which is over the promise.**

Whole-system figures are from otherwise idle 32-core AMD EPYC virtual machines, a fresh one for each table, at the Desk
size: `python -m experiments.speed.trade twin=1 work=1.3 seconds=3`. They include the solver's work for commands.

## Page size

The suspects were small pages, a third rotating buffer, and cache conflicts between aligned buffers.
`experiments/speed/pages.py` changes one bare run's memory every 8 steps, and times the stencil's CPU (8 ranks, busy
machine).

| Memory | Stencil |
|---|---|
| Huge pages, 2 buffers | 14.7 ms |
| Huge pages, 3 buffers | +0.4% ± 1.7 |
| Small pages, 2 buffers; 3 buffers | +10.9% ± 3.0; +9.9% ± 2.9 |
| 3 buffers with staggered starts: huge; small | +2.3% ± 3.0; +13.4% ± 3.2 |

Only page size mattered. NumPy asks for huge pages, and shared memory had none. `MADV_COLLAPSE` gives them with no change
to system settings, but refused our range until address and file offset were aligned alike, so the arena is mapped twice.
A 4.6 MB buffer then takes 1 to 10 ms of CPU to make, once. A refusal stops further tries for 30 s. Like NumPy's first
touch, a collapse may wait for the kernel to compact memory; we did not test it on a fragmented machine.

| Standard load | Step | Added, by round | Mean |
|---|---|---|---|
| Baseline, dc2d7c2 | 30-36 ms | 8.3, 9.2, 2.8, 3.7, 4.4, 5.7 | 5.7% |
| Huge pages, dc42114, in turn with it | 30-37 ms | 5.0, 3.6, 2.3, 2.6, 2.6, 2.0 | 3.0% |
| b303a98 | 21-24 ms | 3.7, 5.4, 5.0, 5.8, 4.8 | 4.9% |
| b303a98 | 93 ms | 4.8, 3.1 | 4.0% |
| 4297cdc: a buffer's tail in small pages | 25-32 ms | 8.3, 4.7, 8.0, 4.0, 5.8, 5.2 | 6.0% |
| The tail rounded up to a huge page, in turn with it | 23-36 ms | 3.0, 2.1, 8.0, 6.4, 4.9, 5.1 | 4.9% |
| In-band, b303a98 | 22 ms | 6.8, 6.9 | 6.9% |

The first two rows flatter us: after them the bare run got huge pages from end to end too (76e9151). The gain from
rounding up is within the scatter. We kept it because it is what the bare run does; it costs up to 2 MB a buffer.

## Calls in the rank

With cold caches, a kept frame takes about 330 µs, lending and releasing three arrays 120, `agree` 90, and copy on write
at a regrid 280. That sums to nearly 2% of a 25 ms step, and a run with one query a second read 1.8% and 2.1% (before
76e9151). The profile is flat. Sharing one buffer among small columns, and copying rows once and not twice, changed the
frame by less than the noise and the copy by 15 to 30%. Copy on write now counts in the budget. The 50 µs target for a
plain boundary is missed when caches are cold.

## Under heavy load

We guessed that clients and the gateway slowed the ranks through hardware threads that the guest can't see, or by
copying replies. Neither guess held.

| Case (`experiments/speed/control.py` for the first three) | Added, by round |
|---|---|
| Bare against bare | 0.5, -0.2, 0.1 |
| Arithmetic loops on the agents' cores | -0.7, 2.3, 1.7 |
| Arithmetic loops on the station's, gateway's and clients' cores | 0.6, -2.7, -2.7 |
| 3,000 requests/s, a2f3628 | 8.1, 3.6 |
| 3,000 requests/s, b303a98 | 5.4, 5.9, 6.6, 7.0 |
| The same, with windows read and then dropped (`variant=discard`) | 6.2, 5.1, 6.7, 7.2 |

From 400 to 3,000 requests a second the figure grows by 1.3 points, while an agent goes from 11% to 36% of its core.
Agents' reads are the likeliest cause, but that is not shown. We did not charge for them: with 4.9% at standard load,
no throttle that serves that load would leave a margin. About 3 of those points are unexplained, and don't shrink with
longer steps. Next we would try loads with no commands, and agents that answer without reading frames.
