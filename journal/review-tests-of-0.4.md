# The tests that changed since release 0.3.0

A model that had written none of these changes checked them, so the verdicts are model-labelled. It read the difference from a398f9ad of every existing file under `tests/` and `faults/`; none under `bench/` changed. The last commit that it read was 3c4edb84. No other model has checked its own edits.
Paths are under `tests/`, except `faults/stage.py`. Files that only gained tests, or whose helpers only moved, have no row.

| Test | Change | Verdict | What was done |
|---|---|---|---|
| `rank/objects/test_drafts.py` | A sound reaction must end as `failed` | **Eased** | Ordinary solvers met it, as by clamping dry cells. [That is fixed](bugs/bug-2320-sound-reaction-is-failed.md). The old case, with a reused buffer, is an expected failure |
| `races/test_gathering.py` | The limit counts from a later moment | **Eased** by a step, in all four cases | The old limit is back in three, and [an expected failure](bugs/bug-2321-six-steps-at-a-cadence-of-three.md) in the fourth |
| `simulator/seams.py` | A rank may wait for its gateway in a branch with an end | **Eased**, even after the branch had gone on from there | It may now wait only up to the step of its arrival. That wait is by design, so the exception stays |
| `faults/stage.py` | A skip runs the real take-over, which restarts every role | Stricter for take-overs, but **eased** for two tests of Abacus, which no longer resumed under living roles | Both have a second round, in which the roles live |
| `rank/log/test_history.py`, `test_mpi_endings.py` | Two tests that a stuck job ends gave way to one with no collective | **Eased** | Ranks in a real barrier must be named in the status. The job's end is an expected failure, [bug 719](bugs/bug-719-slow-rank-taken-for-stuck.md) |
| `tracks/test_interim_maps.py` | The bound on a node's waiting maps went with their eviction | **Eased** | The same bound is asserted of shared memory, and holds |
| `front/test_names.py` | Bug 1092's expected failure was replaced | **Eased**, since the bug is still a known issue | It is back, beside the new test |
| `front/test_gis.py` | So was bug 876's | **Eased**, likewise | It is back, beside the new test |
| `conftest.py` | No test has [the witness](witness.md), unless it asks | As strict: the release had none, and it could hide faults of the other marks | The suite doesn't run users' default, so that was run once: see below |
| `races/test_plans_and_pauses.py`, a later error | An expected failure wanted two raises; the second error is now a note of the first | As strict as one call allows. A second raise would need another step | |
| The same, a series' error | The series starts with a good value | As strict. A new test says that a failed series doesn't run | |
| `client/test_interruptions.py` | An expected failure wanted a ticket on asyncio's own error | Stricter: the retry must not be logged, and that passes | |
| `races/test_carry.py` | Random bodies may not look urgent | As strict: such a body is decoded, and a log holds only real commands | |
| `front/test_sessions.py` | Every login names its origin, and a page says that it is one | Stricter: an origin no longer makes a program a page | |
| `log/test_conflicts.py` | Clients send until enough have conflicted | As strict: the first 25 commands of each and all assertions stay | |
| `log/test_lineage.py` | A parent must refuse its branch's checkpoint | Stricter | |
| `log/test_etcd.py`, `past/test_records.py` | Each has one more assertion | Stricter | |
| `past/test_records.py`, gaps | A full disk makes the gap, since age no longer does | As strict. `test_long_outages.py` has the old cause | |
| `past/test_branches.py` | Its study has options for a new subclass | As strict: the old study takes the old paths | |
| `simulator/test_tracks.py` | The oldest copy must be exact, where it had to be gone | Stricter | |
| `simulator/homes.py`, `world.py` | A new operator, and an argument | As strict: the old operators draw the same moves | |
| `tracks/test_lost_copies.py` | A test of eviction became one that no final map is lost | Stricter on loss. The disk's free space is now the bound | |
| `tracks/test_final_maps.py` | A solver that exits after its last step must have its map | Stricter. The old assertions have a case of their own | |
| `tracks/test_mending.py` | It has one more solver, and a stub for a thread | As strict | |
| `system/test_closed_branches.py` | A killed branch must have its whole map | Stricter | |
| `system/test_several_users.py` | A lost schedule must have its user | Stricter | |
| `system/test_what_ifs.py`, the note | A missing note must be refused too | Stricter | |
| The same, the take-over | The roles run when the early job is refused | As strict | |
| `upgrades/test_format_5.py` | A branch from the beginning first takes the changelog's step | As strict in its assertions. That step is new for users too | |
| `launch/test_home.py`, `test_restored_past.py` | A message has other words, and two more writers fail | As strict | |
| `rank/checking/test_end_step.py` | The warning is required only where rank 0 lacks the object | As strict. `rank/commands/test_batches.py` shows that other calls are saved | |
| `rank/objects/test_likeness.py` | An expected failure moved to the simulator | Stricter: two of its three solvers must pass | |
| `rank/objects/test_sketch.py` | An unbound field is listed, and all others must be compared | Stricter | |
| `rank/bindings/test_staging.py`, new in this release | Aliases are tested until they prove too quick to fill | Stricter on values, and they are still never copied | |
| `commands/test_small_losses.py` | The status and the exact amount are required | Stricter | |
| `views/grids/nests.py`, `test_nests.py` | The model weighs a coarse cell by its open part | As strict, with the same seeds and tolerances | |
| `console/test_past.py`, `test_signing_out.py` | An option makes the gap, and a wait is an arrow function | As strict | |
| Five tests in `bulk/`, `front/` and `console/` | The marks of bugs 947, 955, 121, 883 and 976 are gone | Stricter | |
| `bulk/`, `frames/test_memory_limit.py`, `races/test_history.py`, `solvers/limited.py` | Calls and fakes have new arguments, and a solver can be ended | As strict | |

No existing test gained a skip, an expected failure or a larger budget. Each new expected failure is strict, and `test_known_issues.py` holds it to a line in the manual.

## With the witness

Each test had a state folder of its own, for one run, and none failed. That covered the 41 trials of `faults/test_abacus.py` and `test_batch.py`, and 303 tests of homes, moves, backups and upgrades. Three of these are expected failures, and failed as expected.
The tests of overload, and the other tests of faults, have not run with it.
