# Frames that cost less

Leaving fields out was later removed: see [which frames a rank keeps](frames-memory.md).

## The problem

At 8 to 12 ms steps a tenth to a quarter of the standard load's replies were stale, and with copied frames about half. A log of the accounts at
each frame showed that frames earned 1.0% of the time and cost 1.3 to 1.6 ms, so they came every 90 or 180 ms. Timers in the ranks
put half of that in copy on write: 350 µs a frame for each of Saltmarsh's two static fields, whose rows change at every regrid.
Nobody was reading one of the two. A real code with twenty fields has the same waste many times over.

## Options

| Way | Result |
|---|---|
| **Leave out costly fields that nobody has read** | A frame fell to 0.9 ms |
| **Copy with stores that go past the caches** | 13 MB in 0.53 to 0.96 ms, against 0.85 to 2.1. Copy on write fell from 368 and 291 µs to 268 and 222 |
| Catch up the older frame's copy once the newer is proved | Not built. It halves the rows, but one regrid in four comes before the proof, and must then use a spare that is far behind. We reckoned a gain of a sixth |
| The same without waiting for the proof | Not built. Where ranks drift apart, the field could be lost from every frame before that frame was whole |
| An undo log of rows, with the solver writing in place | Not built. It copies half as much, and every reader would need an overlay |
| Give frames some of the budget's slack | Not built. Copied frames already add more than they are charged |

One node of three ranks with a spare core, 200 queries a second, in turn on a busy machine. The variants `lavish` and `cached` turn the two changes off.

| | Neither | Unread fields left out | Both |
|---|---|---|---|
| Lent, 8 to 12 ms steps: stale, % | 23, 12, 15 | 0.7, 0, 0; in other runs 1.7, 8.7, 2.5, 0 | 0, 0 |
| Copied, 41 to 45 ms steps: stale, % | 42, 58 | 40, 45 | 28, 16 |
| 25 copied fields of 0.5 MB, one watched, no Numba (`experiments.speed.many_fields`): ms between frames | 113, 111, 118 | 46, 45, 43 | |
| Shared cores at a fixed price of 0.5: served of 400 | 75, 76, 83 | | 74, 58, 73 |

The standard load reads four of Saltmarsh's five fields, so copied frames gain little from the first change there.

**Shared cores gained nothing**, though we expected a third more. A frame there costs 1 ms either way: much of it is the agent's report, and the frames' account
spends any saving on shorter periods. The p99 of those served fell from 300-340 ms to 210-230.

## On the Desk

| Stale, % | Before | After |
|---|---|---|
| Lent, 8 ms steps | 13, 13 | 0, 0; the p99 is then 23 and 25 ms, since queries are short of credit and go in batches |
| Copied, 43 to 50 ms steps | 83 | 83 |

The second row puzzled us, as streaming had halved the copy even there (6.3 to 2.8 ms). The accounts' log showed a frame reckoned at 17 ms. One early
frame had allocated its buffers, and the running mean took 20 s to forget it. Allocation is now left out of a frame's time, as the first three frames always were.
Frames then came every 0.2 to 0.45 s from the start, not every 1 to 2 s, and 54% were stale. **Sixteen ranks that each copy 18 MB still can't do it every 100 ms
within the budget.** Three ranks can: at 33 ms steps under 1% were stale, and 4.7 ± 3.1% was added.

At 26 ms steps the standard load was charged 2.9 of its 3 points, and queries' credit sat just under the level at which agents ask for batches. Periods began to
lengthen only below that. We swapped the order, since a client feels a held query and hardly an older frame. Seeds 101 to 104, in turn, with seeds 91 and 92 for 700f844:

| | 700f844 | Batches first | Longer periods first |
|---|---|---|---|
| Desk p99, ms | 23, 17 | 19, 18, 16, 20 | 9.5, 4.4, 4.4, 20 |

Three fresh seeds then read 4.6, 4.1 and 5.1, and one at 8 ms steps 7.0. The Desk's other figures in the docs were taken just before that change. Its price is that
the extra frame after a command stops sooner, so under load a command's effect can show up to a period later.

## What it costs

We had turned this down before, because the first query of a field would wait and a hung run could not be inspected. Both are true, so it happens only
where the alternative is already stale replies or refusals: an account has been short, and frames take over a tenth of the budget. The first read of another
field then took 44 to 50 ms, against 1 to 2. The last frame of a run that closes is whole.

It stays on until nobody is watching. Turning it off when credit returned would bring back the dear frames, and with them the stale replies, every few seconds.

## How a missing field is met

The agent raises at once and marks the field as wanted. The gateway parks the query until the next frame, as it does one that asks for a later step. Treating it
as a lost frame would have used up its six tries before a slow frame came. Handing the view zeros would find all of its fields in one go, but a
mistake there gives a wrong answer, so a view that reads several unread fields waits for each.

Streaming stores keep no order with ordinary ones, even on x86. The kernel therefore has a fence at each end: without the first, an agent could see new
cells under an old generation.
