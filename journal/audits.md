# Auditing what the solver states

Five things are taken on the solver's word, because checking them for each reply would cost all that they save. Each now has an early check, aimed at the mistake that a solver makes at every step.
A mistake that is made only now and then can still give a wrong reply first. That is a limit, and the arguments are in the bugs' own pages.

| Statement | Check | Cost | What is left |
|---|---|---|---|
| A static field doesn't change without `edit` ([69](bugs/bug-69-unannounced-writes-found-late.md)) | Under 256 kB, every cell is compared at each frame. A lent one is compared at every eighth, since frames read its memory anyway | 29 µs for 246 kB | Larger fields kept the tripwire and the sweep, until private ones came to be compared whole |
| `writing` comes before any write | Every cell is compared in the first three frames that name the array | Six reads of the array, once | A later write waits for the sweep |
| Bounds are true ([338](bugs/bug-338-false-bounds.md)) | All are compared before the first is used, and then 1 MB a second. Derived fields are included | One read of the field, then 512 kB twice a second, or [2 MB every 2 s](boundary-answers.md) for a large field | A bound that turns false is used until the audit comes round |
| Ids stay with their points ([339](bugs/bug-339-renumbered-ids.md)) | Once an id has changed its position, requests by id are refused unless `ids=True` was declared | Comparing positions in `set_rows`, only while neither is known | `ids=True` can be untrue |
| Each cell has one owner ([74](bugs/bug-74-overlaps-unnoticed.md)) | When a silent node returns and the areas exceed the domain's, status names the steps in doubt | None | A copy that is gone by then, or lies beside a hole |

## Writes before `writing`

A solver that adds a point source to one cell of 262,144 before it calls `writing` gave 12 wrong replies in 0.8 s. It now gave 1 of 314, in the first step that was read in place.
One that does so at every fifth step, in a million cells, gave none of 375 in our one run, which is partly luck. Comparing small shared arrays at every frame was not built: four fields of 250 kB would take 230 µs a step.

## Bounds

The plan was to answer each field's first maximum, and every 64th, without bounds as well. That checks only the one bound that decides that answer, in two lanes and in native code, and a rank has no way to hear of an agent's finding.
Comparing cells with bounds on the rank checks them all, in one place. The old audit took one patch at a time, 30 a second. It now takes small patches in blocks, and ranks of a node audit at the same moments, so their delays overlap.

## Overlaps

The first version raised a false alarm that stayed, in a fault trial. A node that moves to another station can be in both stations' summaries of one frame, and its area was added twice.
That had been harmless while it only made one reply wait. Areas are now added only over holdings with no rank in common, so the total is never too high.

## Ids

No check can tell points that move from points that are renumbered. But points that stay where they are can't have been renumbered, so gauges and the cells of a fixed mesh need no change.
Raising in `set_rows` would have been simpler, but would end a long run at the first gauge that moved. The doubt travels with the rank's table of points instead, so a query is refused in either lane, and a command on all ranks.

## Ghost flags of unstructured cells

After `set_topology` the last verdict stood for 2 s or more, so forgotten ghosts gave an area of 68 for a true 60. `vertex_ghost` was never checked.

| Option | Verdict |
|---|---|
| Each sum carries a hash of the oriented outline, to compare with the audited one | Not built. It fails if the outline moves, and a sum over a region reaches only some ranks |
| Each sum carries the rims | Not built: [26 MB a query](solvers-testing.md#who-owns-a-cell) |
| The ranks meet before every look | Not built. A mesh that never changes would make drifting ranks wait for nothing |
| **New cells have no verdict, and the ranks meet before each look only once a mesh has changed** | Chosen |

So the first change is audited after the next ballot. Meanwhile the gateway asks a sum or an extreme again at a later step, and a record has a gap. Later changes are audited inside the frame, answer or order that looks, and charged to it.
That watch ends after 1,000 quiet steps, and each later one is twice as long. One rank alone, a pause and the last step are always audited at once. All six cases of `test_slips.py` got 68 from the old code, and pass now.

A doubled cell now stops extremes too, since its copy may be stale. A vertex with two owners or none is not refused, because a crack or a discontinuous element looks the same.
Integrals never depended on it, extremes then read every corner, and replies leave out `count` and `plain`. `nonfinite` and an outcome's `pieces` still count by the flags.

**What is left** has a test that is expected to fail. A cell that is a ghost on every rank looks like a halo beyond a wall. A copy whose coordinates differ looks like another cell.

**The cost.** An audit of a million triangles takes 33 ms, or 58 with fields on vertices. Those were 48 and 70 before the rim and the centres were sifted natively.
`experiments/cells/budget.py` asks for means without pause, with 100 ms steps on one rank. Each figure is one run on a busy machine.

| Mesh | Before, CPU ms a step | After |
|---|---|---|
| New every 50 steps | Not run | 104.3, with the slower audit |
| Declared at every look | 105.1, 104.3, 104.9 | 109.7, 109.2, 114.1 with the slower audit, and then 106.4 |

**The last is over the 5%.** In the first 2.3 s the ranks try a frame at every step, before and after, seemingly because the first three frames' estimate leaves out binding. The rest of that run took 3.5%.
Answers are also never spaced by more than 2 s for the sake of fetching, so a look that costs over 0.1 s can exceed the budget. The meeting has not been timed on many ranks.

## Changing cells while ranks drift

`python -m experiments.final_check.drift` has three ranks with no `agree`, which take turns at being slow. A step takes 40 ms, and one client asks for sums for 20 s. Each figure is one run on a busy machine, and no sum was wrong.

| Code | Steps seen, fixed mesh | Steps seen, one rank's cells new every 5 steps | A ballot's span then, in steps |
|---|---|---|---|
| 57c85851, before audits at each look | 289 | 29 | Not read |
| With those audits | 433, 435 | 12, 12 | 47, against 2 |
| With meetings paced apart from looks (not kept) | 446 | 80 | 6 |

**Cause.** Our first guess was that the audit's wait is booked as a fetch. But frames were kept and `answer_steps` was 1. The wait counts as drift, so ballots grow to 2 s or more, and a long ballot has one frame. Commands wait for those ballots.
The wait is real: a meeting costs this solver about a step, so the budget pays for one every second or two. The older code had most of the same fault.

**Fixed: a single change had the same effect almost for good.** The watch was counted in looks, which it had itself made rare, so 1,000 of them would take over half an hour. It also grew with the run's age. It is now counted in steps.
In the simulator, two minutes after one change, the span was 74 and the median confirmation took 4.5 s. Those are now 3 and 0.16 s. Recovery takes about 85 s, of which the watch is 40 and the rest is ballots shrinking.

**Fixed: MPI's spinning was timed as the audit's work.** Once d3ff22d5 counted that time in a frame's cost, frames were given up, and the client got 13 answers in 20 s. With the spinning left out it gets 862, and a step takes 41.2 ms with or without the client.

**Not kept: `experiments/cells/paced_meetings.patch`.** It applies to aecd3425. Ranks meet only once their mean wait has been paid from half the budget, or when a command has just made them meet. Other looks show new cells with no verdict. These figures are from the simulator, with the world of `tests/simulator/test_changing_cells.py` and 20 probes a second.
Each cell has the time added, and the median wait for a confirmation.

| The solver's own commands, a second | Fixed mesh | Changing | Changing, paced |
|---|---|---|---|
| 0.3 | 1.5%, 0.18 s | 1.2%, 3.2 s | 3.5%, 0.20 s |
| 1 | 4.9%, 0.18 s | 4.2%, 2.1 s | **5.3%**, 0.19 s |
| 1, and the ranks answer | 4.4%, 0.20 s | 3.4%, 2.3 s | **6.1%**, 0.22 s |
| 4 | **12.7%**, 0.60 s | 4.2%, 0.99 s | **11.9%**, 0.54 s |

Pacing makes commands prompt, but takes runs over the budget that were within it. With no commands it also refused 23 to 31% of sums with a timeout of 10 s, for want of a verdict. From frames, all of those are answered now.

**Left,** each with a test that is expected to fail.

- While cells keep changing, looks are 2 to 5 s apart and commands take about 3.5 s. Where the ranks answer, queries take as long, and 17 of 60 sums failed at 10 s in one simulated run. An audit that doesn't block would cure that. Calling `agree` avoids it.
- The table's 12.7% has no audit in it. A solver's own command makes drifting ranks meet, and status showed only 7.6%. Three further minutes gave 11.0 to 12.6%. The likely cause is that a period is charged the least that any rank was held, which is near nothing when it has only one or two meetings. Pacing is worth another try once that is cured.
