# Leads about the log, closing and resumes that showed no new bug

A model followed these up. Those that did repeat are bugs 315 to 320, 322, 328 and 329.

| Lead | What was run | What was seen |
|---|---|---|
| A member of an existing etcd returns on an old disk | Three members of etcd 3.4.23. One lagged, one was restored, and the third stayed away | The next attempt was refused for a log that had gone back, whether the gateway had stayed or restarted. It is a test in `tests/log/test_operating_copies.py`. The loss itself is etcd's |
| A full run folder at closing drops commands that the ranks hold | The test of that in `tests/rank/log/test_endings.py` | It passes: they apply |
| A schedule that a checkpoint holds can't be skipped | Nothing new: `tests/races/test_resumed_schedules.py` covers it | It passes |
| `close()` after a wrong start saves an action as `deleted` | A resume that declared nothing and closed, then a right one | The action applied |
| Deleting an absent object in a resume's first step ends a waiting command | That, after the first boundary | The action was `deleted`, as the history said. The solver did delete that name, so this is left |
| A backlog of large scatters outlasts closing | Arrays of 9 MB, sent to a solver that was not stepping | The third was refused for the budget. Closing applied both acked ones in 0.6 s |
| The placeholder voter of bug 243 | Five members under load, one away. With a placeholder listed: the joiner killed, wiped or kept away; another voter killed or wiped; all killed; all killed and two wiped | No ack was lost, of 2,045. In the last four cases three members were out at once, and commands waited for the fifth, as in bug 38 |
| Bug 409 returns if a job dies after a checkpoint, before a moved action is revised | That, with all roles killed and the receipts deleted | The checkpoint brings the action's new step, and a new command applied at once. It is a test in `tests/rank/commands/test_schedules.py` |
| With a frozen agent, a `set` failed with "has not heard from the simulation" | The only agent killed, and then a `set` | It repeats, and is meant: a gateway that hears no rank logs nothing. Three tests of closing race that 0.7 s, and now also run with 30 s for the gateway to notice |
| A resume gave up after 64 s, against the manual's 60 | Only read | No try begins after 60 s, but a gateway that is working on the last is waited for. The tries before `Begin` are few, and follow an answered one |

## What the fault tests cover

`python -m faults` already had skips, steps that skip, closes under faults, resumes from before and after `close()`, a late object, damaged disks and five members. The simulator had all but the last two.

From seed 1,000 on, one seed in four now restarts the gateways on a record that is cut or has a wrong bit, among its other faults. Nothing may be written until the sound record is back. Half of those seeds' clusters with a shared log have five gateways.
Earlier seeds are as they were. Seeds 200 to 599 and 1,000 to 1,299 showed nothing.

The simulator has no etcd, and a made-up one would only test itself, so five *members* are not there. Their one decision without I/O, who restarts the log, is now checked for every mix of old, empty, unreadable and absent disks, in `tests/log/test_founding.py`.

## A false alarm of replies that go backwards

`abacus-resumes --seed 770203`, with seven ranks on four busy cores, gave 38 violations. All were queries with `last_kept` that got step 458 after 461. Rank 0's own record shows 1.9 s between steps 461 and 462,
so the run had stalled, and the manual then allows that answer. The checker allowed it only after a fault of a rank. It now also does during a gap of over a second in that record, and for no other query.
