# Review of the tests that changed with releases and jobs

A model that had not written these changes compared each test with its form in f1502234.

| Test | Change | Verdict |
|---|---|---|
| `races/test_trouble.py`, one client's timeout | The two queries are sent just after a frame | As strict. The timeouts, the 0.6 s freeze and the assertions are the same, and the wait only makes sure that the queries share |
| `simulator/test_slow_parts.py`, two tests of another release | Moved to `test_releases.py` and `upgrades/test_mixed_releases.py` | Stricter. They demand refusal and both versions. The problem may now take 12 s to clear, since a refused role is listed for 10 s. Ranks are tested with the real release |
| `views/grids/test_nests.py` | `nonfinite` on faces and vertices is true or false | Rightly changed with the contract. Cells keep their exact count, an expected failure now passes, and a case with no NaN is new |
| `bulk/test_empty_gathers.py` | The expected failure declares `components=3` | Rightly changed. The two old passing cases remain. An undeclared vector with no point still has no shape, as the manual implies |
| Raw logins in `faults`, `front` and `wire`, and `launch/test_replacing.py` | They name the release | As strict. The test of a bad token needs that, or it would be refused for the wrong reason |
| `test_version.py` | It reads the version from `model/release.py` | As strict |
| `bulk/test_reserves.py`, `system/fake_scontrol.py` | A new argument, and more output | No assertion changed |
| `model/test_memory_limits.py` | The cache is split into active and inactive | Stricter |

By hand, `Field(components=)` gave the right shape for 6 fields and expressions with and without points, `nonfinite` was right in 5 reductions and a record, and a saved time axis was right in 5 units.
