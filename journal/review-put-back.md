# A stored run of format 5, and the eased tests that were put back

A model that had written none of the product's changes did this, so the verdicts are model-labelled. No other model has checked its own tests. Paths are under `tests/`.

## The stored run

Release f1502234 made `log/released/format5.tar.gz`. It has two attempts, the second with `skip` and `keep`, and its own backup. `past.json` holds all that the release's client read of it.
`upgrades/test_format_5.py` replays, resumes, restores and branches it, and compares every field that the release knew. **Nothing in the product needed a fix.**

The first draft would have missed two things. On one rank a checkpoint holds its tracks, so the run had no tracks' files. And a scatter by `max` over a plain box runs alike in formats 5 and 6, so it now has an `extent`.
The replays now fail if format 6's rule is used for its thin write, its scatter or its edit through a setter.

## Put back

| Test | Now | It fails if |
|---|---|---|
| The last check's judge | A track must be the newest order of its name that the reply or its reader had reached, by index | A replaced track is planted. The old judge passed that record |
| Bug 1081 | An alarm is tested anew across three outages of an agent. It acts, or its series lists the steps | Skipped firings aren't tested anew |
| `past/test_days.py` | Eight more days keep some firings and skip others. The old days are unchanged | Kept firings are tested anew, in two of the eight |
| Bug 970 | A replay in which the patch that a handler fails on is another rank's | Failing ranks are compared however the patches were dealt |
| `bmi/test_command.py` | The job is also stopped under a refused series that has run out | The reaction that notes a stop is removed |
| Bug 1203 | The refusal's advice is read from its text, and followed | The text leaves out what a resume does |
| Bug 1526 | Four sites' jobs must not all get one pid | No pids are skipped |

## Put back with the changes to the product

These were checked by reading.

| Test | Verdict |
|---|---|
| `races/test_beyond_the_budget.py` | All 20 actions must run again. The handler is first timed as cheap, since an untimed one now gets one schedule |
| `past/test_resumed_readings.py`, `rank/objects/test_drafts.py`, `tracks/test_overtaken_reads.py`, `races/test_series_in_pauses.py` | No expected failure is left in them |
| `simulator/test_tracks.py` | A stopped track's `steps_missed` is exact once each trial has ended. In mid-run it is still bounded |
| `launch/test_replacing.py` | A successor that merely served is tested again. The station's word is gone, so its case demands a refusal, and success after `adopt` |
| Restores in `launch/` | A copy's backup must hold its original's records again |
| `faults/checks.py` | **Narrower, and not gone.** `ended` is excused only for a solver with no `last`, and only if the error names the true last step and the cure |

## What stays eased

Another model went through the rest. Each of these is now a [known issue](../README.md#known-issues). Those that bugs 38, 167, 401, 466, 911, 943, 1030, 1035, 1330, 1522 and 1523 name are left out here.

| Test | The strict form asks | Why it isn't met |
|---|---|---|
| `budget/test_monitors_pace.py` | Records get 2% beside 3% of upkeep, and 1.25% beside 10% | They get 1.5% and 0.5%. The first form would leave nothing for requests, and the second adds more to a run that is already over. Both are expected failures again |
| `budget/test_controller.py` | A fetch of 10 s is shared by 20 steps | It is shared by 2,841. At 20 steps of 0.1 s, fetching would add 500%. The old form is an expected failure again |
| `system/test_costly.py` | Replies under 10 steps apart at the default budget | That load can take 8%, so the limit is 30 there, and 10 at a budget of 20%. The host decides, so no mark could be strict |
| `log/test_members.py` | The first refusal of a large load is `NoSpace` | [A flush of 184 MB can outlast a call](review-fault-tests.md#what-had-been-eased). The host's disk decides |
| Tests that were written with a budget of 50% or 100% | The default budget | They were not run at 5% |

The controller's test no longer expects a backlog to stop, since backlogs never do. It demands instead that their share is under 0.9 of the budget.
