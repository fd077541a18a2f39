# Which steps an order owes

Each stored row names the due step before it, so gaps between rows were exact. Nothing follows the last row. A record that ended at step 181 of 302 listed no gap, and an alarm on the same run had missed nothing ([bug 745](bugs/bug-745-last-steps-lacking-unnamed.md)).

`past/owed.py` now works out the due steps from the last row to the run's **reach**: the furthest step of the newest attempt that took one. The store keeps the reach, so it outlives the ranks.

The options were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| The ranks report each order's count of due steps | It is exact, but adds to every report, and is lost with the very agent that is down |
| The reach is always the newest step heard | Up to 12 steps share a wake of the agent, so nearly every live read would end in a gap that is filled a moment later |
| A read waits until the newest step is held | Every read is slower, and waits its longest just when there is a real gap |
| While all ranks are heard, the reach is the newest whole turn, or the step of 2 s ago. Otherwise it is the newest step heard | Chosen. A live series may end up to 2 s early with no gap |

The next due step is exact for a record by time, and for a solver that publishes at even steps. Otherwise it is the earliest that can have been due.
So that this estimate names no gap in a healthy run, it is skipped if no turn since the last row can have been lost, and a step that the budget left out would have taken one.

Tracks count their own missed steps on the ranks, which see every step. A copy that is read with `last_kept` is whole up to the step that it names.

**Check.** `tests/past/test_days.py` runs random days of commands, alarms, reused names, lost roles, resumes and branches against a closed form. It reads everything at the end, and again with no ranks. Seeds 0 to 159 passed, and CI runs 8.
