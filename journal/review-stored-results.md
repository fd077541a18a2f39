# Review of the tests that changed with what a stored result covers

The verdicts are model-labelled, by a model that had not written [these changes](what-a-result-covers.md). It read each change to an existing test since f1502234. None raises a limit or a budget or changes a seed, and none had to be put back.

| Test | Change | Verdict |
|---|---|---|
| `tests/tracks/test_lost_copies.py`, an agent that stays down | It demanded a refused `forget`. Its successor demands both exact maps, an error and `unsaved` meanwhile, and resumes on 3 or 7 ranks | Rightly changed by the contract. It starts the agent for a moment, so it isn't the same outage. A new test keeps the agent down until the run has ended, and found a loss |
| `tests/past/test_resumed_readings.py`, bug 1413 | An expected failure wanted a gap filled from another attempt. It now demands the exact gap, and every shown row by `attempt=1` | Rightly changed by the contract. It pours water and runs 20 steps longer, so that values can be told apart |
| The same, bugs 1414 and 1415 | The expected failures are plain tests, and one also demands the exact gap | Stricter |
| `tests/past/test_last_faults.py`, bugs 1416, 1417 and 1419 | Plain tests now. One accepted any error, and demands the named refusal and the mark. A mock takes a new argument | Stricter |
| `tests/tracks/test_overtaken_reads.py`, `held=8` | Four expected failures are plain tests | Stricter |
| `tests/simulator/test_tracks.py`, random faults | After the unchanged trial, it ends the run and demands the exact `steps_missed` | Stricter. It doesn't check a forgotten track's last step, which `test_forgotten_among_faults.py` now does |
| The same, a note's name | It has the attempt in it | As strict |
| `tests/past/test_released_past.py` | It also reads a backup of format 5 | Stricter |
