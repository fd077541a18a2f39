# The full-size run, with a cadence

## The questions, written before the runs

[Wide failed](where-the-time-goes.md) because most of steering's cost is fixed for each boundary, so that refusing queries saved nothing. The ranks can now steer at only every few steps.

1. **Row.** Does the cadence serve the whole standard load within 5% between real machines, and does the status tell the truth while the ranks rest? The last runs had no baseline on the same hosts, so release f1502234 and the commit before the cadence run on the same machines.
   One machine can't say, since it has neither tunnels nor unlike hosts.
2. **Wide,** if Row passes. Does the same hold at 4,096 ranks, where a burst of replies is several times larger? How soon does service return after faults, and how long does a gather of 20 GB take?
3. **Row, again.** Does the second form of the cadence stay short by turns? And what do answers in the reduction's wait gain where hosts take turns at being last, which the rehearsal's one slow node can't show?
4. **Wide, although Row has passed only in one steady phase.** Row's ranks each hold sixteen times as many of a query's samples, so its cost is mostly marginal, where Wide's was mostly fixed. So Row can't say what the cadence gains at full size.
5. **Wide, a second time.** What do the final rules gain over no cadence on the same hosts? Does a run with longer steps, or a tuned one, keep all four promises? On whichever serves its load, how soon does service return after faults, and does a gather of 20 GB finish?
6. **Row, a third time.** The final rules beside release f1502234 and the commit before the cadence, on the same hosts.
