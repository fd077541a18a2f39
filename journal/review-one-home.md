# Review of the tests that changed with the log's home

A model that had not written [the change](one-home.md) compared these tests with those of release f1502234. All but one are in `tests/launch`. None changed a limit, a seed or a budget, and none was put back.

| Test | Change | Verdict |
|---|---|---|
| The tests of bugs 1310, 1495 and 1497 | They are no longer expected to fail | Stricter. The bodies are the same |
| Five tests of bugs 805, 811 and 1524 | They demanded success unasked, and failed. They now demand a refusal, and success after `adopt` | Rightly changed, since no file can show what they assumed |
| `test_no_station_vouches_that_a_wrong_successor_never_ran` | One case demands a refusal in place of success, and there is a new case | Stricter about loss, and rightly changed |
| `test_a_successor_in_a_copy_confirms_nothing...`, three cases | One test replaces them | Rightly changed, since the stations' word is gone. It still demands that the first folder refuses `replace` |
| `test_no_successor_is_given_a_log_that_the_last_gateway_left_behind` | `--gone` must now be refused | Stricter |
| `test_a_replacement_that_was_made_in_a_copy_is_not_overlooked_in_the_original` | One case expects another message | As strict. The backup must still fail |
| Two tests in `test_moving.py` that hide the first folder | The assertions are the same, and there is a new case in reach | As strict. With the folder in reach, the old cases would no longer occur |
| Three backups in copies | They must fail, where they had to succeed | Stricter. The restores that follow are unchanged |
| Two tests in `test_plan.py` | They run `adopt` before they move a run that never started | Rightly changed. That gateway may have run in a copy |
