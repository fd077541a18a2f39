# Saving a step before it is shown

## Problem

A resume can contradict replies of the attempt before it, if everything that knew of them is lost with the run.
It may apply a command at another step than a reply showed ([bug 31](bugs/bug-31-told-step-changes.md)), or before a step that its sender saw on another connection ([bug 452](bugs/bug-452-command-applies-before-the-step-seen.md)).

Both pages called that impossible to fix, since saving before showing would stop queries whenever the log can't be written. That proof was too narrow: a gateway also has its [marks](log-marks.md), on another disk.
So a model built three designs that use them. One was to be kept only if queries go on without the log, and their slowest 1% gets no slower.

| Design | What it does |
|---|---|
| Receipts | A reply that shows a new command waits until the command's step is in the log, or synced to the marks. A resume first saves what the marks hold |
| Bound | A gateway syncs a step that is 3 s ahead, and shows none beyond it. A resume that can't ask every node holds undecided commands until then |
| Steps | The same with no lead, so that each step is synced before it is shown |

## Measurements

`experiments/saving_before_showing.py` patches the real gateways in the simulator, so these are virtual times. There are three gateways and steps of 200 ms. One client probes 100 times a second, and another sends four commands a second.
Each figure is over 3,600 probes from three seeds. The log and the marks sync equally fast. A real sync of 1 KiB on the busy test machine took 0.7 ms at the median and 8 ms at the 99th percentile. A run's folder on a network file system was not measured.

| | Today | Receipts | Bound | Steps |
|---|---|---|---|---|
| Bug 31's case: steps from the one that was shown | -7 | **0** | 44 | 1 |
| Bug 452's case: steps after the one that was seen | -4 | -4 | **59** | **1** |
| The same, if the run ends 30 steps later | -4 | -4 | never applied | 1 |
| Frames, syncs of 2 ms: p99 in ms | 4.8 | 4.8 | 4.8 | 5.0 |
| The same while the log can't be written | 4.8 | 4.8 | 4.8 | 5.0 |
| Frames, syncs of 20 ms | 4.8 | 17.9 | 4.8 | 22.3 |
| Boundary, syncs of 2 ms: p50 and p99 | 98, 195 | 99, 196 | 98, 195 | 100, 197 |
| Boundary, syncs of 20 ms | 98, 196 | 113, 213 | 98, 196 | 118, 215 |

Every probe was answered in every design. With one node's agent frozen, p99 was 2.2 s in all four. I had guessed that waiting for that node's receipts would make it worse, and it did not.

## Decision

None was kept, so both bugs stay open. Each can be fixed, at these prices.

- **Receipts** and **steps** each close their case, and queries go on without the log. But a sync is then in the path of a reply. That is free on a quick disk, and makes p99 four to five times as long on one of 20 ms.
  The marks help only if a surviving gateway can read them, so between machines they must be on a shared file system. If that hangs, either queries stop or the guarantee does.
- **The bound** costs queries nothing, and trades this bug for a worse one. It applies whenever a resume can't ask every node, as after any node's loss, and then holds commands until a step that the run never reached.
  A run that ends before that step never applies an acked command. It also moves bug 31's command further from where it was shown.

The prototypes hold only queries' replies. Subscriptions, gathers and stored results would need the same.
If the price is ever accepted, receipts and steps can share one sync.
