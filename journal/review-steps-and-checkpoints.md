# Review of the tests that changed with steps and checkpoints

A model that had not written [the change](steps-and-checkpoints.md) compared each changed test with release f1502234.

| Test | Change | Verdict |
|---|---|---|
| `races/test_endings.py`, a solver that tests only `looking` | It was replaced by a test of `looking or last` | Weaker. It is back, word for word, and passes |
| `past/test_resumed_readings.py` | Two expected failures became plain tests | Stricter |
| `embed/test_destructors.py` | An expected failure became three cases that also check the outcome | Stricter. It lacked `noexcept` and `catch (...)`, and both failed |
| `tracks/test_mending.py` | It gained a case with `together` | As strict |
| `rank/boundary/test_parting.py` | It gained a checked run | As strict |
| `simulator/test_orders.py` | A stand-in follows a constructor's change | As strict |
| `faults/checks.py` | The excuse for a missing `last` was narrowed | Stricter, but still an excuse. It has now gone |

The reviewer made these changes itself, so this review doesn't cover them. [A later one](review-testers-changes.md) does, and put the trial back:

| Test | Change | Why |
|---|---|---|
| `races/test_endings.py`, `looking or last` | Its solver now sets its layout when it looks | It made the very calls of the solver in the first row, so the two tests could not both pass |
| `faults/campaign.py` | The trial `abacus-closings-unnamed` has gone | With `last`, it would be `abacus-closings`. `close()` now applies commands under faults only in `tests/faults/test_abacus.py` |
| `tests/faults/test_abacus.py` | It holds the two allowances for a solver with no `last`, unchanged, with the same seed and workload | The campaign's checks can then be strict |
| `faults/abacus/model.py` | A box that runs between two rows of centres is `partial` | The manual now says so. The failed trial's own record passes with it, and it agrees with the library on 6,000 random boxes, 274 of them with gaps |
