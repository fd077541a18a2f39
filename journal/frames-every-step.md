# A frame at every step

## The problem

A tuned run on Desk added 3.5 to 5.2% at 25 ms, and held 15 to 17 copies of a field. With four ranks a core, frames were kept only at
every second step, so replies went stale. On real machines such a run left the frame lane, and served 71%.

`python -m experiments.speed.frame_costs` times one rank of Desk's size under the standard load. All figures here are from five cores
of a busy virtual machine, where the same code varies by a third from run to run.

## Edited rows

The largest item was the [mirror](bugs/bug-281-tuned-case-loses-its-frames.md) of each lent static field. It copied every edited row twice, and took two copies of the field.

| Way | Outcome |
|---|---|
| Write in place, and let the frame lose the field | Not built. A run that hangs in a regrid would have no whole frame |
| Have regrids use only rows that were free | Not built. It tunes the solver, and [17% of regrids lack the rows](memory-spares.md) |
| **Save the former rows, and write in place** | Chosen |

We had [turned the last down](frames-thrift.md), since every reader would need an overlay. But the kernels already read lists of patches. So a stock view
gets a list in which the saved rows stand in, for about 180 µs once a regrid. Other readers get a restored copy. A pinned array is still copied whole, so a gather never meets an edit.

Later frames name the solver's own array, so a write outside the promised rows can spoil only the older ones. A sample of the other rows finds a habit.

| Mean µs a step | Mirrors | Saved rows, in two runs |
|---|---|---|
| `edit` | 40 | 141, 121 |
| Keeping the frame | 256 | 246, 202 |

**We expected to save 80 µs a step, and saved nothing that we could measure.** The rows are cold when they are saved, whereas the mirror read half of its rows just
after the solver had written them. The gain is memory: records take 1 to 2 copies of a field, where mirrors took 4.6.

### Pins

A fresh tester ran a solver that is nearly always regridding (`tests/bulk/dredged.py`). No reply was wrong, but a view of 1.5 s took 7 s or was refused. There were three causes.

| Cause | Cure |
|---|---|
| A pin kept the array, but not the rows that had been saved from it | It follows the records back to its frame |
| The pin came after half a step, and an edit could come first. Curing only this did not help | A view pins before it reads, and lifts its pin when it ends. So a quick view still makes no rank allocate |
| A gather's end lifted a view's pin of the same array | Each reader has its own lease |

The view then took 1.5 s, in three runs of three. We did not measure what pinning every slow view costs an agent.

## Smaller changes

| Change | Its own gain |
|---|---|
| Each row of the ring owns its header's buffer | Writing a header fell from 28 µs to 14 |
| Idle buffers lose their pages after 1 s, not 10. That doubles whenever a large one is needed again | Not measured by itself |
| Nothing is decided anew while each step has a frame | Not measured by itself |
| A slow view pinned the newest frame after half a step, not 5 ms, until [pins changed again](#pins) | A query of under 10 ms had made a rank allocate five buffers, which took 52 ms and 5.6 copies of a field |
| An agent tries a batch again at once if a field has only been edited | Without it, each regrid would cost a round trip |

Headers then lasted for eight frames, not four, and a fault test failed. Slow views that could no longer finish had been held back only by losing their frame. Agents now refuse them.

## Choosing the lane

There is now a frame at every step or at none, except that steps under 15 ms get one every 50 ms. That removed thinning, frugal frames, a share
for subscribers, and the gateway's wait for a frame that was about to go stale.

Our first rule looked only at a frame's time. In the simulator, with four ranks a core, frames took 3.7% but added 2.4%, since slack hid the rest.
The ranks' own answers then added 3.7%. So frames end by what they add, and slack may hide up to half.

What frames cost is known only while they are kept, and the estimate at other times is low. So a run whose frames are too dear would come back to them at once.
It now rests for 4 s, and twice as long each time. In the controller's test such a run keeps frames for under 2% of 20 minutes.

## What is left

These are single runs of `python -m bench table --step-ms 25 --nodes 1`, with 488 patches a rank unless it says. Those by turns were checked by replay, and had no wrong answer.

| Case | Served | Median; p99, ms | Added | Target |
|---|---|---|---|---|
| Tuned, two ranks, before, with no replay | 100% | 2.4; 5.7 | 3.1 ± 2.1% | |
| Tuned, after, at 19 ms steps | 100% | 2.1; 5.2 | 2.4 ± 2.1%; status 3.7 | 1.5%: **missed** |
| Tuned at 4,000 a second, one rank of 1,950 patches, steady | 100% | 1.3; 13 | Status 3.8 | 20 ms. An earlier run at 3,000, with timers in the agent, served 99% |
| `--share`, three ranks and their agent on three cores, budget lifted, 100 a second | 100% | 3.6; 30 | 4.8 ± 1.3%; status 6.9 | 3%: **missed** |
| The same at 150 a second, steady | 100% | 2.2; 12 | Status 8.2, with timers | 15 ms |
| The same at 100, with the default budget and no replay | 100% | 24; 45 | 1.9 ± 1.7% | The ranks answer, so 15 ms is **missed** |

On a quiet Desk at 356285fa, in 20 s of turns, tuned added 3.0 ± 0.8% at 28 ms steps, with a p99 of 8.5 ms. Before, it had added 3.8 ± 0.7% at 21 ms, which is about the same time a step.
At 4,000 a second it served 99.65% with a p99 of 175 ms, and added 7.8 ± 1.3% while status said 4.4. **So capacity is missed there, and so is the 5%.** We guess that spare agents harm the
ranks' caches by more than is charged. With `--share` on shared cores, the ranks answered.

Turns probably overstate the waits of arrays in place, since a bare turn overwrites the newest frame. They understate lent memory's cost, since a solver borrows and edits in bare turns too.

**A rank still spends 600 to 700 µs a step, where 1.5% allows 375.** A frame in which only the step has changed takes 160 to 210 µs, against a limit of about 50. A third is
the solver's own functions. The rest is some 200 lines of Python with cold caches, and no one of them stands out. These gains were guesses, and [two have since been tried](native-lending.md):

| Next | µs a step |
|---|---|
| One native call that repeats the last header, with the ring and `Kept` | 100 |
| Saving no row that no kept frame owns, and one call for all of a regrid's edits | 50 |
| An agent on a spare core that looks for frames, and isn't rung | 40 |
| Native `empty` and `release` | 35 |

**On shared cores the agent is the larger half.** It takes about 490 µs to report each frame, and 330 for each batch, timers included. The prototype that added 1.7% sent no reports.

**Memory.** A rank's shared memory settles at 51 to 54 MB, of which 36 are the solver's own eight arrays. That is 4 to 4.5 copies of a field, and the library's private memory is about one more.
`python -m experiments.speed.memory` read 5.0 copies in one run and 10.1 in another. The benchmark gives the peak, and read 10.3 and 14.4. After the change to pins it read 8.7 and 9.1. We did not trace the gap to our own count.
Any slow view's pin
still adds 5.6 copies for a second or two, and a run that nobody watches keeps a copy of each edited static field. So **the target of 6 is missed as a peak.** The solver's own memory is as it was.
