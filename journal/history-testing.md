# Testing the run's memory against replays

A model that had written none of it tested expressions, tracks, records, alarms, forcing, pauses, branches and the views for a GIS. The verdicts are model-labelled.
It began from the manual alone, and read the source from its first failure on, which came in the first run. All runs were of real processes on three cores of a busy machine, and figures are from single runs.

## The check

Each check exported the log, replayed it on one rank, and worked out every track, record and alarm in NumPy at every step. Values had to be equal to the bit, but for rounding in durations and discharges.
On the small solver, each due step also had to be either in the series or in a gap.

| Solver | What was done to it | Result |
|---|---|---|
| Saltmarsh under MPI, with three gateways and etcd; and forked, with one gateway | Ten kills and freezes among gateways, stations and log members, during a forced dam break | Peak depth, hazard, arrival, duration, a gauge, maps and a discharge were equal, with no gap. In the one run in which the water reached its limit, the alarm had the replay's step |
| A small MPI solver, with and without a reduction, in both lanes | Gateways and agents killed and frozen; restarts with an alarm armed, once after it was passed with no gateway; resumes on 1 and 3 ranks; branches, with and without skips; pauses with all roles frozen or killed, and SIGTERM in one | Equal. The only gaps were up to 11 steps, from an agent that was frozen for 2 s |
| The same, laid out by `init` | A gateway lost and replaced, and then another lost; a store of 2 MB; a backup, restored onto one gateway | Equal. An old backup with a newer checkpoint gave one gap from the backup to the checkpoint. Such a log can't be replayed, so those values were not compared |

300 districts added up to the whole to 15 digits, and a contour's area was within 0.2% of the wet area. Of 43 ways to save a hydrograph and 45 to save districts, none was misread.
About 100 odd or bad calls got a right answer or a clear refusal, except that `..` was taken as a name, which no address can hold.

## What was wrong

| Fault | Cause | Now |
|---|---|---|
| After any resume, restart or branch, a paused run took no command, not even `proceed` | In later attempts a command waits for the step after the one that its sender saw. Pauses had been tested only in first attempts | A step counts as seen while the run stands in it |
| A client's track ended a job whose first checkpoint came on rank 0 alone | The ranks met in `checkpoint()` | With MPI's messages they first find out, within 10 s, whether all have come. A second round makes that verdict common. Other communicators can't time out. Since then the ranks [no longer meet there](tracks.md#checkpoints) |
| At 3.5 ms steps, one gauge and one alarm had gaps from 15 s on, and saved almost nothing by it. Soon only 3 new gaps began in 1,400 steps, so nearly all must have been left out | A step that was left out still took a turn, so the pace kept falling | It takes none. At 2.2 ms about half are served. Admission counts the turn, where it had put 5 µs on a gauge that took 150 |
| A large track blinded an alarm | All orders left out the same steps | The dearer kind yields first |
| A branch that skipped a track, or a resume from before it, served the other attempt's values | Gateways' copies were found by name alone | A copy must lie on the way to the living attempt |
| A shown value could read as a gap, with one disk new and another gateway down. Its builder had said so | An empty store counted towards a majority | It counts once it has caught up. Until then such a read is refused |
| A series of `values` could put different points in one column. This was found by reading | Only the shape was compared | The ids are too |
| An alarm whose firing was skipped stayed fired, whatever the water did | Only the log was asked | It is tested anew |
| An ended or restored run's tracks could not be read with no ranks | The client first waited for the list of objects | A track carries its own coordinates |
| Tracks of 400 by 600 were refused on the demo | The guess was over twice the 1.9 ms that was measured, and steps were 40 ms | A dear track's window is timed, which gave 1.9 ms in all. The demo's steps take 120 ms |
| `g > 0.1` on a float32 field was not worked out in float64, and released conditions on odd names were refused | One rule served both expressions and the old conditions | A `where` of the old form has its old meaning, and all else is float64 |

## What remains

- At steps of 2 to 6 ms, upkeep and agents take nearly all of the budget, and orders are still given half of it. A gauge at every step, with or without an alarm, then made status read 6.6 to 9%. Leaving out more steps would not bring that under 5%; a cheaper turn would help.
- A branch repeats an alarm's firing even if its cause is skipped. Skipping the firing unasked would be worse after an unrelated skip, since a new firing applies only once the branch has caught up.
- With no ranks, `run["water"]`, `run.orders()` and `livesteer contours` wait in vain.
- The console, tiles in a GIS, and C or Fortran solvers that save on one rank were not tried.
