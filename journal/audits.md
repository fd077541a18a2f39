# Auditing what the solver states

Five things are taken on the solver's word, because checking them for each reply would cost all that they save. Each now has an early check, aimed at the mistake that a solver makes at every step.
A mistake that is made only now and then can still give a wrong reply first. That is a limit, and the arguments are in the bugs' own pages.

| Statement | Check | Cost | What is left |
|---|---|---|---|
| A static field doesn't change without `edit` ([69](bugs/bug-69-unannounced-writes-found-late.md)) | Under 256 kB, every cell is compared at each frame. A lent one is compared at every eighth, since frames read its memory anyway | 29 µs for 246 kB | Larger fields keep the tripwire and the sweep |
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
