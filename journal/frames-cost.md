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

## A third pass, after fields became functions

On the Desk's tuned case at 25 ms steps, frames and lending took about 520 µs a step. The aim was tens of µs, and **it was missed again**: this pass saved about a tenth.

`experiments.speed.library_time` now times one rank of that case, with a frame at every step and a regrid at every fourth. The machine's speed drifts by a quarter between runs, so old and new ran
at the same time on different cores. Over six such pairs, all of the library's calls went from 793 to 1,102 µs a step to 700 to 893. The unchanged ballot was also 5 to 26% quicker in those runs, so part of that is noise or shared cache.
Each change's gain is from timing its own function, in the two quietest pairs.

| Change | Before, µs a step | After |
|---|---|---|
| A frame reads all of an object's fields in one function, with no clock, and passes an array that is like the last with no further call (from separate runs, scaled by their ballots) | 78 | about 45 |
| Small changing arrays go into the header with none of a static field's bookkeeping | 15 | Not timed apart |
| A mirrored field is sampled at every eighth frame, as lent ones are. Its sweep is unchanged | 15 | 8 |
| The solver's own `edit` calls `on_edit` with no context manager | 18 | 8 |
| An edit of one array compares one span of memory with each static field | 26 | 18 |
| The flags of owned rows are made once for each layout, and shared | 10 | 7 |
| `Kept` makes no call when one frame is all that must stay | 29 | 25 |
| A side with no bounds is skipped | 35 | 33 |

In `bench table` the share charged to frames was 1.7 to 1.9% before and 1.7 to 2.1% after, in three alternated pairs on a busy host, so the gain doesn't show there.

| What is left | µs a step | Why it stays |
|---|---|---|
| Copying a regrid's new rows into two mirrors | 75 | Saltmarsh refills rows that the last frame still names, so they must be copied |
| Sweeps, samples and the audit of bounds | 60 | They read a fixed number of bytes a second, which sets how soon a false statement is found |
| Waking the agent | 50 | One system call, on a cold path |
| Four calls each of `empty` and `release` | 57 | As below |
| The header, its buffer, tables, bounds and the rest | about 200 | Some thirty functions at 3 to 10 µs each, cold. No single one is large, so only moving the whole path to native code would help |

Fresh frames already stop a minute after the last request. A run that was asked anything as it started keeps them for that minute, which is why an idle benchmark shows their cost.

## A fourth pass: ranks that share cores

With lent arrays, nine ranks on two cores and the agent on a third, 48% of the standard load was served. A frame took 3.2% of a core, which was over its fixed share of 2%, so the ranks
answered between steps, and that cost more still. All of the load is now served there, but **the cost is at the edge of 5%, and over it on a busy host**. The host was busy throughout, with a load of about 50 on 32 cores.

| Change | Its own gain |
|---|---|
| Where agents have cores of their own, frames may take 4% of a step, or 7% once the ranks' answers have proved dearer | With the next row, 48% served became 100%. They were not run apart |
| Sweeps and the audit of bounds get their rates for each core, not each rank | At 4.5 ranks a core they fell from about 2.7 to 0.6 ms a second for each rank, which is 0.9 points. The first trace timed more functions, so that flatters it somewhat |
| A static field is compared with its copy by `memcmp`, 1 MB at a time, and not by two digests of 256 kB | 15 µs for 256 kB against 52. A boundary's mean fell from 752 to 692 µs, with the next row |
| Mirrors are checked only when they change or at every eighth frame, and a lasting frame no longer breaks up the sweeps' batches | 701 to 692 µs, which is within the noise |
| Every second step is left out if frames and upkeep would take over 3.75% | In the simulator, 1.8% added, where frames a tenth cheaper at every step added 3.0% |

Boundaries are from `GAUGES=3 python -m experiments.speed.cold_turns lent`, at 21 ms steps.

| Run | Served | Charged, % | Added, % |
|---|---|---|---|
| Shared cores at 94 to 111 ms steps, four runs, only the last with all of these changes | 100%, with a p99 of 20 to 42 ms. Staleness was not checked | 4.7, 5.1, 5.4 and 5.1 | Not measured |
| The same by `bench apart`, in 24 s of turns at 120 ms steps | 93.7%; the rest were stale | 6.0 | 8.1 ± 6.0 |
| A core for each of four ranks, at 30 ms steps, before `memcmp` | 100% | 3.3 | 3.1 ± 2.5 |

**Wrong guess: that a frame at every second step is always fresh.** A reply is stale if it is two steps behind and was superseded over 100 ms ago. Until a new frame has reached the gateway, replies come from one that is two steps old.
So with steps of about 100 ms or more, leaving steps out makes some 6% of replies stale, each by a few milliseconds. The first rule left steps out whenever steering was at its target. That let one user's overload make everybody's replies older, so the rule now looks only at
fixed costs. Gateways now hold queries against such replies; the runs above were made before that.

**On shared cores the higher limits don't apply.** There an agent's answer costs what a rank's would, so frames save only waiting.

Leaving parts out of that boundary, whose mean was 701 µs, showed what more could be won.

| Left out | Saves, µs a step |
|---|---|
| The whole frame | 397 |
| The sweeps, before `memcmp` | 94 |
| Reading and naming the fields, gauges' columns included, except after a regrid | 58 |
| Bounds, with their audit | 46 |

A regrid adds about 490 µs to its frame. Some 280 of that is copying about 160 rows into each of two mirrors, at 9 GB/s; copying them with NumPy was slower, at 227 µs a mirror against 140.
A native loop over the fields would still call the solver's functions and touch the same objects, so we put its gain at about 40 µs, and did not build it. `empty`, `release` and the wake are unchanged.
Keeping lent frames 50 ms apart unless somebody subscribes would halve their cost at 25 ms steps. It would take one more buffer for each field, and was not tried.
