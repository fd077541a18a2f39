# One write

**The problem.** A model that played a flood researcher could not draw a levee as a line, nor add an array of corrections. It could only replace a field with an analysis that was 18 steps old.
`set`, `add` and `scatter` also had nine stagers between them, one for each command and kind of object.

## The design

`write` has one stager for each kind of object. The stager selects places and finds their values, and `commands/values.py` then does the rest alike for all: `where`, `how` and the shortfall.

| Question | Choice | Why not the other |
|---|---|---|
| Are `set`, `add` and `scatter` logged as `write`? | No. They keep their names, and share the stager | Programs read `entry.command.name`, and old logs have those names anyway |
| Where does an array travel? | Under `values`, as a scatter's does | Uploads, labels, gathers that are put back and all their checks already use that name |
| What does the entry hold of `where`? | Its packed program, beside the text | A definition that it uses may be forgotten before a schedule acts or a replay runs |
| When is `where` worked out? | As the write is staged, after `on_edit` | At the commit it could raise after the vote. In a group it still can, so such a part takes a vote, and the group is taken back |
| When has an array's increment been rounded away? | If it is off by 1% of the array's *largest* increment | By each cell's own increment, the tails of any Gaussian make a float32 field `partial` |
| Is an array's edge checked with `max`, `min` or `where`? | No | Those don't mean all of its integral to arrive |
| Which cells does a line touch? | Those that the walk of a polygon's outline finds, with cells grown by a billionth instead of shrunk | A second walk would be more code. Ranks can't load Shapely |
| Where does a scheduled array wait? | In the mapping that each rank already holds before the entry is ready. After a resume rank 0 holds it, and broadcasts it when the action runs | A checkpoint would grow by up to 256 MiB, and gateways keep the array for as long as the log anyway |

## Collectives

With `end_step`, 40 writes in one step added no collective: each `how`, with and without `where`, for the domain, a box, a bent polygon, a line and a small array (`tests/races/test_end_step.py`).
These still take votes of their own: an uploaded array, a write to points, a field on a device, a thin polygon, a group, and a schedule's action.
To let an upload ride in the solver's reduction, each rank would have to copy all that it overwrites. We did not build that.

## Large arrays

The researcher waited 10 and 28 s for an array of 4,000 by 6,000. I expected the upload to be slow, but on eight quiet cores it was acked in 0.7 s, and applied after 1.3 s.
Two things bring the long waits back. With two cores, the agent fetches the array at the budget's pace, and it applied after 3.8 and 4.9 s. We left that as it is.
With 20,000 patches, the sender's earlier writes had each cost the ranks some tenths of a second. The budget makes it wait twenty times as long before the next is logged.
So the gap was the ranks' time, of which most was Python: two kernel calls and several small arrays for each patch.

Now the overlaps of cells and elements are worked out once for each level, and one native call resamples a block of patches, by any method.
These are one rank's CPU times in ms, as the best and worst of three, with 10,240 patches of 16 by 16 cells on two levels:

| Array | Before | One call for a block | And rows fetched ahead, and the edge judged by strips |
|---|---|---|---|
| 40 by 60, mean | 223 to 237 | 68 to 85 | 73 to 79 |
| 4,000 by 6,000, mean | 480 to 518 | 231 to 251 | 177 to 203 |
| The same in float32 | 425 to 454 | 182 to 211 | 183 to 198 |
| Maximum | 868 to 950 | 285 to 302 | 206 to 239 |
| Mean, over a box within the domain | 739 to 780 | 490 to 510 | 238 to 249 |

To read 192 MB once should take about 20 ms, so there is still room. A quarter of the time goes on finding the patches' blocks in Python.

| Saltmarsh with 20,000 patches, on two ranks and four cores, until the large array has applied | Before | Now |
|---|---|---|
| Sent first | 2.6 s | 2.0 s |
| Sent straight after that | 2.3 s | 2.6 s |
| Sent twice, after three other writes to all cells | 26.8 and 27.7 s | 12.6 and 11.4 s |

These are single runs, and the budget's accounts changed between the columns too. So a lone array is no quicker to speak of, and the wait behind earlier writes has fallen by over half.

**Replays.** The kernel keeps the old order of additions. In 399 random scatters, with five types, four methods and 2-D and 3-D meshes, every value was the same to the bit, and so was every outcome.
Two shortfalls counted one or two cells fewer, where rounding had told two equal sums apart.

**Small writes.** A `set` of a box of 24 by 24 cells, among those 10,240 patches, took 153 µs before and 152 µs after, as the best of 2,000. A line of 50 cells takes 1.4 to 2.5 ms, and one of 700 takes 4 to 6 ms.

**HTTP** could not write an array that no entry holds. A gateway now stores such a list beside the log, up to the body's limit of 8 MiB.
