# Charging steering to the step

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem

Steering may add 5% to a step. With an agent on the ranks' own core, something has to count its work and stop it.

## First design: charge the greatest cost (commit bb86e51)

Each rank voted its own steering time, times the ranks on its core, plus its agent's CPU time. All were charged the
maximum. On 10 one-core virtual machines with 4 ranks each and 100 ms steps it served **1.6 queries a second** of 400.

With no client at all, the account already showed 3.7% of the 3.8% that it may spend. Our guess had been about 0.3%,
from warm timings. The stencil empties every cache between boundaries, and Python on cold caches is 4 to 7 times
slower. On the 32-core machine, with a 100 MB array pass between calls:

| Call | Warm | Cold |
|---|---|---|
| `agree` | 6–10 µs | 64–68 µs |
| `publish`, step not kept | 1 µs | 9 µs |
| `publish`, step kept | 65 µs | 245 µs |
| The agent's summary of a frame | 20 µs | 135 µs |

An idle agent took 1.3% of its core, mostly in waking about 30 times a second. A lone query cost about 1.7 ms.

## What we changed, in order

1. **Charge what the step feels.** A rank that would have waited in the reduction anyway delays nobody. Ranks also vote
   `wait - cost` and `wait`, and the charge is the greatest cost beyond a rank's slack. The exact delay for independent
   ranks is `min(wait + cost) - min(wait)`, and we nearly used it. It reads zero when a busy node delays its neighbours
   in a mid-step exchange, since they then arrive late at no cost of their own. So we use the upper bound, and always
   count a quarter.
2. **Wake less.** Children speak in answer to beats, with one timer. An agent short of credit asks its station to hold
   questions for up to 50 ms. With 1 and 2, the same 10 machines served about 11 queries a second.
3. **Sum the costs on a crowded core.** Multiplying by the ranks on the core charged five times for a command that
   touched one rank.
4. **Look at the ballots.** Printing each one, on 58 machines, showed 10–17 ms lumps. They were maxima of the witness
   field, which has no solver bounds and so was scanned: a fault of the load, not of the budget. With maxima of speed and
   1.1 s steps, those machines served 100 queries a second whole (p99 113 ms), and about 270 of 400.
5. **Count the agents' reports against frames,** and cap fixed costs on their mean: see `overload.md`.

## The discount was wrong for agents

The run on 1,000 machines grew steps by 12% with no commands, while the budget counted 3–4%. We first mended its clock,
which let uneven steps earn a third too much. Then we alternated bare and steered runs on 58 one-core machines, 246
ranks, at 400 queries a second and no commands:

| Budget | Bare, ms | Steered, ms | Added | Counted | Served |
|---|---|---|---|---|---|
| Clock mended (70d133b) | 238, 242, 249 | 272, 279, 282 | 14, 15, 13% | 4.1% | 99% or more |
| Agents charged in full (ffee693) | 425, 443 | 470, 471 | 10, 6% | 3.8% | 42–44% |

Four percent charged at a quarter is sixteen, close to the fourteen that we measured. So change 1 above seems to hide
nothing of an agent's time: it takes the core at any moment, and neighbours wait for that node's ghosts. An agent's time
now counts in full, and only the ranks' own boundary work is discounted. The two rows ran on different machines, the second
set with a much slower straggler, so the comparison is not clean.

It is still over 5%, and it costs more than half of the queries. We chose it because the promise comes before capacity.
The network's own work on the node is the likeliest remainder. The cure that we would try next is to measure the step
itself, with queries held back for a few steps now and then, and to scale the budget by what that shows.

## Options that we rejected without building them

- **Pausing the agent** when its credit is spent. A frame lives for 40 to 80 ms at fast steps, less than the pause, so
  held questions would all be lost and retried. Pauses on different nodes would also not line up, and each step would
  wait for whichever node was busy. The gateway pauses instead, and agents answer at once.
- **One account for everything.** Queries would starve frames, and then every answer would be stale.

## What is left

On shared cores the budget holds by refusing: a node's fixed costs are 2–3% at 100 ms steps on those machines, which
leaves little. Give the agent a core if queries matter.
