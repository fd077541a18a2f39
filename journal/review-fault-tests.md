# Review of the fault tests that changed after cdf9a99a

The verdicts are model-labelled, by a model that wrote none of the changes that it judges. Paths are under `tests/`, except for the trials in `faults/`.

## From cdf9a99a to 8de789a1

| File | Change | Verdict |
|---|---|---|
| `faults/abacus/model.py` | A failed handler's writes are put back, and so are the stock commands that its group began with. A thin region that misses finer cells is `partial` | As strict. It still gives one state and one status, and the manual states each of the three rules |
| `faults/keeping.py` | It reads the track with `allow_partial`, and reports what is missing | As strict: what raised is now a violation. It had never run. `faults.week --seed 1330 --moves 4` had no violation in 10 attempts, with all 1,093 steps tracked, so the new branch was not reached |
| `tests/faults/fragile.py`, `races/test_objects.py` | `writable=True` | The upgrade step |
| `races/test_agreement.py` | That, and bug 71's mark names its exception | Stricter |
| `log/test_member_disks.py`, `races/test_closing.py`, `races/test_one_step.py` | Marks name their exceptions | Stricter |
| `log/test_bolt.py`, `log/test_forks.py`, `log/test_released.py`, `races/test_fences.py` | New tests only | Stricter |
| `races/test_dear_commands.py` | New tests, and the upgrade step | Stricter |
| `overload/test_admission.py` | Eleven expected failures must now pass, and there are new tests | Stricter |
| `races/test_last_steps.py` | Its six "undecided" cases went with `vouch_for_writes` | **Weaker.** A batch's second write to a field still has no vote. They are back with such a write, and pass |
| `simulator/test_programs.py`, 8de789a1 | Seeds that reach rare branches are tried early | As strict. The same branches must be reached within the same 200 seeds. Seeds 0 to 15 still come first, and another test runs all the rest |

## From 8de789a1 to 35fd1d26

| Change | Verdict |
|---|---|
| 72f781d6: restores need `--accept-loss` | The upgrade step. But its new helper in `launch/test_moving.py` took any exit status. That check is back, and passes |
| 064632a6: `races/test_series_in_pauses.py` no longer demanded a single reaction | **Weaker.** That is back. Three cases pass, and a `set` in a pause is an expected failure of bug 711 |
| 42be487c: a resume with a skip names each later firing | The upgrade step. Bug 1081's test now passes by `keep`, so it no longer tests a firing anew across an agent's restart. `past/test_days.py` never uses `keep` |
| The last check's judge, plants and trial | Stricter for a stopped track's values. A track that was ordered anew may have either birth, so a stale one of that name would pass |
| 7b1540d1: seed 21 of the generated programs must pass | Stricter, but only its timing changed, so it no longer shows bug 970 |
| b44f7872, a1bf15f2: the console's readout is read once | As strict: the same places and comparisons |
| All others | They add cases or assertions, or remove a mark |

## From 35fd1d26 to ee840ec0, and two files that had been missed

| Change | Verdict |
|---|---|
| `races/test_failed_groups.py`, since cdf9a99a | Stricter. Two cases of a handler that edits or assigns moved from "stays" to "is put back", with exact states, and one that stays after new rows is new. Since 8f56213c it has only the upgrade step `writable=True` |
| `races/test_failing_again.py`, since cdf9a99a | As strict. Its `edit` now also sets rows, so that it still can't be put back, and the old form is a new case. Since 8f56213c it only gained tests. With `shift = 0`, the old cases' solver is unchanged |
| `bmi/test_command.py`, a refused series | As strict, with another load. Its series now last, since cancelling one that has run out is `rejected`. One that runs out is a third case, and the refusal must now outlast 19 units of time. No case now stops the job under a refused series that has run out |
| `console/test_cells.py` | As strict: the same limits, and the readout must hold just three such numbers |
| `log/test_members.py` | Stricter: the first try at filling etcd now counts against the 30 s |
| `past/test_float32_limits.py`, `past/test_large_numbers.py` | Marks are removed, so those must pass |
| `launch/test_replacing.py`, `launch/test_restored_past.py`, `races/test_plans_and_pauses.py`, `races/test_reactions_edits.py`, `simulator/test_seeds.py` | New cases only. Each new mark is strict, and names its exception |

## After ee840ec0

| Change | Verdict |
|---|---|
| 1200dd36: `launch/test_restored_past.py`, `launch/test_moving_under_load.py` | Stricter. Two cases that took a refusal now demand that the data is kept, and the refusal is still demanded where the original is out of reach. Bug 1311's test now looks at the records, not at the order of folders |
| 1ea09970: `launch/test_replacing.py` | **Weaker in one case.** A station's word is now asked for only after it has served a first gateway. Run on the new code, the old set-up is refused. That is right, since such a station looks like one that has restarted, and it is part of bug 811. The frozen station's case can no longer be set up, and its two successors are as strict. The old set-up is back, as an expected failure |
| 0a751038: the same file | As strict for data. One test had demanded the hang of bug 1492. Its successor demands that no budget or resume is confirmed meanwhile, and that `replace` still refuses afterwards. The cases in which a successor ran now wait until it has confirmed something, so one that merely served is no longer tested. No case sends a command then; by reading, that needs a station |
| `past/test_resumed_readings.py`, `rank/objects/test_drafts.py`, `tracks/test_overtaken_reads.py` | **Weaker,** since fixes that had caused new bugs were undone. All of these cases are newer than ee840ec0. They are strict expected failures of bugs 1414, 1268 and 1405, though one case stands for several of a refilled buffer |
| The other changes up to 6fd64d40 | They add cases or assertions, or remove marks. Bug 1234's test now has four kinds of write, and compares every rank |

## What had been eased

| Test | Now |
|---|---|
| A newcomer on its crowd's token, in `overload/test_admission.py` | It passes as it was. The dead run's case, in `races/test_dear_commands.py`, is an expected failure of bug 1030 |
| `timers`, in `faults/scenarios.py` | The campaign has its old probe at any budget, and can fail it: [bug 1330](bugs/bug-1330-one-of-a-crowd-sees-few-steps.md). CI's short trial still has it only at 100%, since at 5% the host decides. A model's expected failure stands in |
| `views/cells/test_on_a_cluster.py`, at 100% | Back at 5%, except in its two tests of tracks. At 5% a track was stopped in one of those four cases. `simulator/test_tracks.py` has such a stop as an expected failure |
| `console/test_plots.py`, at 50% | Back at 5%, and it passes. It keeps its solver, whose steps' numbers jump |
| `simulator/test_budget.py`, with the courier off | Two overloads now run with it on too, and pass. The model charges nothing for its native rounds |
| `faults/checks.py`, for a solver that passes no `last` | The old checks judge a real trial, as an expected failure of [bug 1523](bugs/bug-1523-no-last-step-without-last.md) |
| Bug 401's mark, which was not strict | Strict. We know of no run in which that test passed |
| PyTorch's cases, which CI skipped or never made | CI runs them, with `make test-torch`. They pass |
| `log/test_members.py`, which retried while filling etcd | A new case has no retry. See below |
| `rank/objects/test_likeness.py`, with two comparisons for one | It counts those in which the ranks meet, and demands one again |
| `simulator/test_seeds.py` | Its expected failure was deleted as a matter of luck. Another model found that looser, so it is back. With the present timing it passes, as the release's form did |
| `races/test_shared_topics.py`, `budget/test_sensor.py`, `budget/test_controller.py`, `budget/test_orders_pace.py` | Each old form still runs as a strict expected failure: bugs 1035, 943 and 167, and records' slow return to their floor |

**The quota test.** etcd notices its quota only when it flushes, which our members do after 500 entries. In one timed run the 482nd write of 400 kB met a flush of 184 MB, and took 3.1 s where the median was 0.03. A call gives up after about 4.8 s.
So the old form timed the host's disk. The new case flushes after each write, and its first refusal must be `NoSpace`. The other keeps the large load and the retry.

**Sites' pids** ([bug 1526](bugs/bug-1526-trials-share-mpichs-memory.md)). A model that didn't write the change read it. It only shifts a site's pids before anything starts, and every check, limit, load and seed is as it was.

## Still weaker

- Among random faults, `simulator/test_tracks.py` only bounds a stopped track's `steps_missed`. That count grows with each step that the gateway hears of, so no one value is right. The track's values are compared exactly.
- CI's short `timers` trial times gaps only at 100%, and two tests of tracks in `views/cells/test_on_a_cluster.py` keep 100%. At 5% the host decides whether they pass, so no mark on them could be strict. Each has a strict expected failure on virtual time.
- Tests of other solvers, of the console and of compiled code that were written with a budget of 50 or 100% keep it.
