# A review of the budget's changed tests

A model that had written none of them read every change since 0f30a9d8 to the existing files under `tests/budget`, `tests/simulator`, `tests/overload` and `tests/races`. There were 29 files. No test had to be restored, and one was made stricter.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| `test_fates.py`'s `own-1` has a budget of 100% | Yes. It demanded 27 collectives of 50 ms in 4.5 s, which no run within 5% can give. Unchanged, it now applies 7. Its subject is the count of collectives, and those limits are the same. Its replacement at 5% had only writes, and adding handlers found [bug 1540](bugs/bug-1540-acked-handlers-wait-for-spaced-batches.md) |
| The model of a view reads its frame before it is charged | Yes. `Answerer.read` gives up before any work if the frame has been reused. A view that loses its frame later is still charged in full |
| The stop inside a meeting is no longer expected to fail | It passed for the wrong reason. It read only the users' bills, and the stop had moved to `meetings`. The status showed 20% after a stop of 1 s, and 68% after one of 10 s. It now checks the status too, and the sensor leaves out a wait that neither handlers nor two steps can explain. Four stops of 2 s in a row still showed 11% |
| `test_no_action_pays_for_the_reaction_to_a_series` declares a false cost | Its subject and limits are the same. But it needed that because of [bug 1541](bugs/bug-1541-untimed-reactions-refuse-timetables.md), which now has its own test |
| `test_sensor.py` doubles the charge on a halved core | Yes. The step does lose twice the CPU time, and the values are still exact |
| `test_monitors_pace.py` is rewritten | It is stricter. Records must settle in 20 periods, where they had 200 or 400. Its other limits are the same |
| `test_tracks.py` forces a shortage by count | It checks the same replies. The choice by cost is tested in `test_monitors_pace.py` |
| Two tests lower the budget as the owner | The rule has changed, and a new test covers the refusal |
| A batch of writes takes one reduction, and `Fates._open` is not read | The first is stricter, and that list is gone |
| A rejected `cancel` may be revised after a skip, in `program_trial.py` | The rule has changed. The exception is limited to revised cancels that follow a skip |
| `test_subscriptions.py` fixes a frame's cost in `plan_frames` | The cost and the limits are the same |

The rest are renamings and additions.

## The light load that got fewer replies

[Six waiting clients got 51 replies a second](busy-cores.md), against 95 at f1502234. That no longer shows. On quiet cores they got 262 and 264, against 262 in one run of f1502234. Agents now answered from frames throughout the traced run.
With the ranks forced to answer, on busy cores, they got 107, and no boundary was shared.

We had guessed that boundaries stay shared long after a burst of writes. In eight simulated loads, sharing ended within 4 s of the burst. It lasted longer only while the queries did not fit beside the commands' third.
Judging the end of sharing by the queries' own aim, and not by the total, ended it at most 1 s sooner in three loads, so that was not kept. A seeded test now holds the recovery.

The same load's writers got 3.6 to 4.0 acks a second, against 4.4 at f1502234. Each write takes about 4 ms, and upkeep and frames leave commands 1.5%.

## The stream beside slow reductions

[That stream](shared-meetings.md) had added 4.4 and 6.7% on a shared machine. One run on quiet cores added 3.7%, with a status of 4.3, and three simulated seeds added 3.6 to 4.0.
Its 0.37 to 0.42 added collectives explain about 4% in every run, so the rest was probably noise in its 8 s of idle steps. The status also peaks near 6% just after a batch of several handlers.
