# Bug 183: a resumed run was called ended, by nodes that the resume had left out

State: fixed

Found by a model, testing slow links and lost stations. A restarted gateway heard only a cell that had no rank of attempt 2, and reported attempt 1 as ended.

**Cause.** A gateway took the newest attempt that any node spoke of for the run's, though its log knew a later one.

**Fix.** While the log's attempt is the newer, status is `waiting` for that attempt, and queries and subscriptions wait for it. Forgetting the old attempt altogether was considered,
but what its nodes hold is the evidence by which a rolled-back log is noticed.

**Test.** `test_a_resumed_run_is_never_called_ended` in `tests/station/test_links.py`. Status now says `waiting` while a resumed solver starts up.

My first fix made things worse after a crash: while the next solver started up, queries failed at once as if a rank had died, which ended subscriptions.
The subscription's test in `tests/races/test_loops.py` now has a solver that is slow to start.
