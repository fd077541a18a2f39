# Review of the tests that changed with the budget and firm orders

The verdicts are model-labelled, by a model that wrote none of these changes. It read every change to an existing test, checker, trial or benchmark from 8f56213c to f76a76d4, and 0ef46b9a's edit of `test_plans_and_pauses.py`.
Where in doubt, it ran the old form on the new code. Adding `writable=True` and deleting `vouch_for_writes` are upgrade steps. Paths are under `tests/`.

## Eased, and put back

| Test | How it was eased | The old form on the new code | Now |
|---|---|---|---|
| `races/test_beyond_the_budget.py` | With 2 actions for 20, the least debt fell from 40 s to 4 | 40 s holds | Restored |
| `races/test_dear_queries.py` | The last reply had 0.6 s more | Passes | Restored |
| `races/test_batches_of_writes.py` | Two fault tests lost their solver's `on_edit` | Passes | Both solvers run |
| `races/test_plans_and_pauses.py` | Nothing checked that every reaction ran on all ranks | That holds | Restored |
| `launch/test_interruptions.py` | Commands were applied before the kills | Every kill test passes | Restored |
| `launch/test_moving.py` | No series of restores had waiting commands | Fails, since they are now kept | The same seeds run in `test_moving_under_load.py`, which compares entries |
| `simulator/test_tracks.py` | `steps_missed` was compared with itself | Not run: it thinned tracks | Bounded by the job's steps |
| `views/cells/test_on_a_cluster.py` | A complete track could be a stopped one | Passes | All its reads are strict, at the old budget of 100% |
| `embed/device.c` | It lost `writable = false` | Not run | Restored |

## Old forms that the system fails

Each had been dropped or loosened, and is now a strict expected failure that names its exception. The first five passed at 8f56213c.

| Test | What fails |
|---|---|
| `races/test_shared_topics.py` | In one case of four, Bob is charged 23 times, against a limit of 22.9 |
| `budget/test_sensor.py` | A wait in the library's own code isn't charged, unless the solver has threads |
| `budget/test_controller.py` | A backlog's fifth gap is no longer under 6 steps |
| `budget/test_orders_pace.py` | Records at their floor have 0.36% for 0.5% after 200 periods. They have settled after 400 |
| `simulator/test_seeds.py` | None of the first 25 seeds has a checkpoint refused. Its passing twin draws up to 150 until one has. [It has since passed](review-fault-tests.md) |
| `rank/bindings/test_solvers_own_word.py` | A write to a kept copy is still lost after the upgrade step |
| `rank/boundary/test_parting.py` | A lone `checkpoint(together=True)` still hangs ranks that wait in an exchange |

## Eased with no edit

Once fields were read-only by default, a test that allows a refusal could pass for the wrong reason. The reviewer logged each such refusal over 599 tests, chosen from files that catch `BadRequest`. That is not the whole suite.

- `client/test_arguments.py`: the scatter of a pandas series was refused, so its labels were never checked.
- `bench/device_solver.py`, found by reading: only JAX's setter still took writes. The benchmark was not run again.

The reviewer gave both the upgrade step.

## Tests that were wrong, and have replacements as strict

- Tests that demanded a bug: 20 dear actions that all run, a fetch of 10 s every 2 s, a backlog that stops, thinned alarms and tracks, two shares that took records over the budget, and an alarm that stays fired when its cause is skipped.
- 0ef46b9a reversed "a command waits 8 steps for its reaction's turn", because that made alarms late. What the wait was for is a strict expected failure in the same file.
- Tests of vouching went with the call. Those in which a failed write ended the job now demand that it goes on.

All other changes are upgrade steps, follow a signature, remove a mark, or add cases and assertions.

## Still weaker

[A later review](review-fault-tests.md#what-had-been-eased) says what became of these.

- The five new expected failures above.
- `log/test_members.py`: filling etcd to its quota is tried again for 30 s after `Unavailable`. It must still end in `NoSpace`, and the later assertions are unchanged. The old form passed in the reviewer's one run, so it can't be a strict expected failure. The change is accepted, since it is the test's own bare call, for which nothing promises a time.
- `simulator/test_tracks.py`: among random faults, a stopped track's `steps_missed` has bounds, where a thinned one's was exact. `past/test_days.py` checks it exactly.
- `rank/objects/test_likeness.py` expects two comparisons for one. That is a cost of the fix for bug 833, and the count is still exact.
- `views/cells/test_on_a_cluster.py` has a budget of 100%, and `console/test_plots.py` of 50%, as they had at 8f56213c.
- `faults/` did not change, so [what was eased there before](review-restored.md#still-eased) stays.

## Copies of the bugs' scripts

Of 305 files, five have no original to compare with. But for one checker, the rest differ at most by upgrade steps, ports and loopback addresses.
That checker had learnt of firings that run ahead, which is right. But after a skip it excused any status of any firing. It now excuses only a skipped firing that follows a skipped command, and it holds alarms to two checks that the original left out.

## A tester's three corrections to the record checker

| Correction | Verdict |
|---|---|
| A track that is read in a pause is held against the state at its index | As strict. The manual says that a track shows the paused step, and exactly one state is still accepted |
| A large scatter whose sender gave up is known by its digest | Stricter. None of the 250 such entries in three kept records had a tag of its own before. With one entry planted twice, each record now fails "logged once" |
| A thinned track's `Incomplete` is not a gap among healthy nodes | Right for those records, and only a note. All 24 that it excuses in the kept records say that the budget was short. It matches "of the track" anywhere, so it should go now that tracks are never thinned |
