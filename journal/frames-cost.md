# What a kept frame costs

## The problem

A cold boundary that kept a lent frame took a rank 600 to 700 µs, and a report took the agent 0.6 ms. The aim was 150 µs
for the boundary and a third of the agent's time. **Both were missed.**

Two scripts measure it, each against release 0.1.0 in turn. `experiments.speed.frames` passes over 96 MB before every call.
`experiments.speed.library_time` times the calls of a real Saltmarsh rank. The machine was busy with other work, and one
figure moves by a third from run to run, so ranges are over three and two runs.

| µs | Release 0.1.0 | Now |
|---|---|---|
| Saltmarsh, a boundary with a lent frame, all calls | 681 to 691 | 389 to 470 |
| Of which the frame | 210 to 222 | 128 to 151 |
| Of which `empty`, `release`, binding and `set_bounds` | 102 to 104 | 49 to 58 |
| Copying three fields of 4 MB | 1,220 to 1,530 | 990 to 1,150 |
| Agent, a new frame, 4 ranks | 142 to 192 | 98 to 155 |
| Agent, a new frame, 32 ranks | 534 to 710 | 345 to 459 |
| The same, with new layouts | 2,160 to 2,450 | 1,910 to 2,440 |

The rest of the boundary is the ballot, the accounts and waking the agent. The copy is at 11 to 12 GB/s, and reached 17
when the machine was quiet.

## What was changed

- A buffer records the first and last frame that name it. Before, each frame took and dropped a hold on every buffer, static ones included.
- The header's parts persist, and only changed fields are replaced. Arrays under 16 kB, such as gauges' columns, go in the header and need no buffer.
- A frame's step, time and revision are in a row of the control block. The agent copies a header only for a query or a new revision.
- One word says since when a rank's frames have differed only in their values. Then the agent reads one rank's row, not all of them.
  On a node that nobody queries, that took a new frame of 32 ranks from 209 to 95 µs. On one that is queried, it only moves the cost.

## A second pass (7f59d4e)

This is reconstructed from the commit, and measured again in turns with its parent (`experiments.speed.cold_turns lent`). Frames reuse what they have
encoded of buffers and parameters, a field that needs no watching is bound with one look-up, and a layout's extent is one native loop.

| A boundary with a lent frame, µs | Before | After |
|---|---|---|
| Median; mean | 469; 517 | 433; 457 |
| Apart from the ballot: a plain step; a regrid | 334; 574 | 302; 425 |

The ballot's own savings, and today's distance from the target, are in [speed-boundary](speed-boundary.md). The profile is still flat: after the solver's
own bounds, the largest items are the header's buffer, naming the arrays and waking the agent, each about a twentieth.

## Wrong guesses

**That the work was the cost.** The rewrite took a lent frame from 204 to only 163 µs, though it runs in 25 µs with warm caches.
Cold, every function costs 5 to 10 µs the first time that it runs, almost whatever it does, and a frame passes through about
a dozen. Going much lower would take the whole frame path in native code, which is not an array loop.

**That sampling cells in Python would be cheap.** An `itemgetter` over a memoryview took 25 µs for two fields, since its loads
miss one after another, and 90 µs to set up after each regrid. A native loop that finds 64 addresses first takes 6 µs a field, with no set-up.

**That decoding only the queried object's part of a header would help the agent.** In two alternated pairs it gave 317 and 372 µs against 320 and 259 for 32 ranks,
and 147 and 133 against 101 for 4. That was inside the spread of the unchanged code, so it was left out.

With new layouts, three quarters of the agent's time is reading each rank's header and copying its table, at about 45 µs a rank.
Ranks could work out their own covers, but the first query would then pay the same, and the ranks more.
