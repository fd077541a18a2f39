# Bug 325: a replay lost its large arrays when the solver changed its folder

State: fixed

Found by a model, testing replays. The arrays are read when their commands are due, and the log's path was kept as it was given.

**Fix.** It is made absolute in `attach`, as the run's folder already was.

**Test.** `test_a_replay_may_change_its_folder` in `tests/rank/test_odd_starts.py`, which its finder saw fail.
