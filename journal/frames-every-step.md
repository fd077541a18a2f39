# A frame at every step

## The problem

A tuned run on Desk added 3.5 to 5.2% at 25 ms, and held 15 to 17 copies of a field. With four ranks a core, frames were kept only at
every second step, so replies went stale. On real machines such a run left the frame lane, and served 71%.

`python -m experiments.speed.frame_costs` times one rank of Desk's size under the standard load. All figures here are from five cores
of a busy virtual machine, where the same code varies by a third from run to run.

## Edited rows

The largest item was the [mirror](bug-281-tuned-case-loses-its-frames.md) of each lent static field. It copied every edited row twice, and took two copies of the field.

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

## Smaller changes

| Change | Its own gain |
|---|---|
| Each row of the ring owns its header's buffer | Writing a header fell from 28 µs to 14 |
| Idle buffers lose their pages after 1 s, not 10. That doubles whenever a large one is needed again | Not measured by itself |
| Nothing is decided anew while each step has a frame | Not measured by itself |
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

A frame in which only the step has changed takes about 150 µs, of which a third is the solver's own functions.
