# Review of the tests that the fixes since cdf9a99a changed

A model that wrote none of the changes read every change to a test or checker of release cdf9a99a, up to commit 626419cb, and the marks of the new expected failures.
The verdicts are model-labelled. They come from reading: it ran only the tests that it mended, and no fault trial.

## Eased

| Test | What it had lost | Now |
|---|---|---|
| The clients of `experiments/final_check` and `experiments/promises` | They dropped a track if `missing` held anything. Lacking steps are listed there too, so no such track was judged | Since 58776d9f they drop it only if a gap names ranks. Runs of the commits from e681d70e until then judged only whole tracks |
| `embed/test_device.py` | Two whole fields were excused from the limit on fetched cells | The release's limit of 45,000 is beside it, as an expected failure. It fetches 372,589 |
| The manual, on `per_step` | It excused series and schedules | The promise is back. [Bug 711](bugs/bug-711-reaction-beyond-per-step.md) has three expected failures, and a control that passes |
| `test_sweeps.py` | The limit of 4 MB a second on comparing a core's static fields | An expected failure. One rank compares 100 MB a second, and a core with 4.5 ranks 448 |
| `test_tripwires.py` | It was deleted, though five of its seven tests were of what users see | Those pass in `test_static_writes.py`, with no skip. They no longer expect a problem in the status |
| `test_earlier_tokens.py` | That `init` alone keeps 8e7a9b2's tokens in their own folder | An expected failure. It is a cost of [bug 861](bugs/bug-861-revoked-token-comes-back-from-a-copy.md)'s fix |
| `test_tending.py` | The case of status 143, with no Slurm and no signal to `tend` | It is in `test_unsignalled_tend.py`. It now expects a restart, since giving up was [bug 790](bugs/bug-790-restarts-go-by-exit-status.md) |
| `test_failing_again.py` | A handler that only edits | That is a case again, and must be put back |
| `faults/keeping.py`, the last check in `bench/tracks.py`, `views/cells/test_on_a_cluster.py` | `allow_partial` also let a track lack ranks | That fails again. The first two were not run |
| `simulator/test_tracks.py`, a dear track | One reading under 5.5% became a mean of 40 under 5% | Its author had already kept the limit, as [bug 760](bugs/bug-760-dear-track-swings-the-overhead.md)'s expected failure |

`bench/history.py` and the timed read in `bench/tracks.py` still accept a track that lacks ranks.

## As strict, or stricter

| Test | Why |
|---|---|
| Abacus's model, the simulator's reference, `test_failed_groups.py`, `races/test_history.py` | They follow the rule that a failed handler's writes are put back, and are still exact. Seeds and loads are the same |
| The rest of the final check | It waits for no refill and excuses less. Two solvers' budgets fell from 50% to 5%, so their tracks are judged exactly less often. Run it with `--budget 0.5` too |
| `test_slow_parts.py` | The system was fixed. The old seed stays and now allows no move. Three seeds are added, one as an expected failure |
| The oracle for a `duration` | It follows the new rule exactly, and also checks `complete` |
| `console/test_health.py`, a dead run | The old test was wrong: a refusal is promised only to a client that has seen a later step. The new one makes sure of that, and asserts the same |
| `launch/test_losses.py` | The old rows asserted [bug 786](bugs/bug-786-tend-kills-a-working-run.md) |
| `test_records.py`, a full disk; `tracks/test_saving.py` | They now require an answer where they required a refusal or a loss |
| The console's `send` | It accepts either of two elements, but sending clears the new one |
| `test_series_file.py` | Seven files that were guessed at now need `columns`. Their values are the same, and the refusal is tested |
| `test_flux.py` | A refusal passes only if Shapely finds that the line misses the domain |
| Writes to static fields | The values are required sooner. The status no longer reports the write |
| The others | Stand-ins, names, added cases, narrower marks, or one exact value for another |

## Skips, marks and budgets

Each new expected failure is strict and names its exception. The one new skip is for a missing PyTorch, and three skips have gone.
No existing test's budget or timeout was raised. Several new tests on real processes use budgets of 50% or 100%, so they say nothing about the 5%.
`bmi/test_clock.py`, which is new, was changed to let a model with no `update_until` pass its end, as the release did. [Bug 843](bugs/bug-843-adaptive-bmi-model-ends-early.md) shows that the first form was wrong.
