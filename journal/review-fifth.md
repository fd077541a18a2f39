# Fifth review: tests that were changed

Models that wrote none of the changes read those made to existing tests after c9caab7, up to 600472c. They judged by reading, unless a run is named.

## Looser

| Test | What it lost | Why it stays |
|---|---|---|
| Two launcher tests with `timeout ... \| tee` | The solver leaves `timeout`'s group, which hides that program's double signal | It comes without Livesteer too, in 4 of 80 tries. [Bug 412](bugs/bug-412-timed-background-solver-told-twice.md) says so, but no test shows it |
| The marks of bugs 424 and 428, and of 361's `attach` case | They are no longer strict, and that case had passed under the turns | Their results depend on timing |
| `test_endings.py` | Silence is ignored until the commands are sent. The `member` case waits for three voters, after it failed 4 runs of 8 under load | Its assertions are the same, and all 16 cases pass. In the failure that was read, the second of only two voters had been frozen, which rightly stops commands |
| `test_edit_cost.py` | The copies are timed after the edits, so caches are warm. With a copy planted in each edit it caught a whole one 12 times of 12, and a quarter 3 times, where the old test caught all | The limit is the same. It had come within a tenth of it under load |
| `tests/log/test_operating_own_etcd.py` | Bug 466's case now passes but keeps a mark, which would hide a relapse | It depends on a limit of 8 s. Another case covers the fix with that limit raised |

`test_costly.py` and `test_accounts.py` are still looser than in 8e7a9b2. The first failed 4 runs of 10 with its old limit, and the second's conflicts with the fix of bug 155.

## Looser, and mended

A rank that a timed script leaves behind had lost the case in which a scheduler signals the whole job. Restored, it failed: the rank was told twice. The launcher was mended.

## As strict, or stricter

The tests of the budget, the log's members, cyclic solvers and `steering.index`, the ports that runs reserve, and the 60 s limit on a trial's timing of steps.
The case of `tests/log/test_operating_own_etcd.py` that had failed CI is unchanged: its cause was bug 478.

Nobody else read the later changes: `test_grant.py` gained one call, and the marks of 497, 506, 511 and 514 changed.

## Scripts that can no longer set themselves up

| Script for | Why | What was run instead |
|---|---|---|
| Bug 6 | Closing applies the scatter that it needs left over | See that bug's page |
| Bug 20 | It needs a command to apply at step 100 of a resume, and it now applies at 101 | A copy that expects 101 passed, but the checkpoint then contradicts nothing. The bug's two tests still cover the refusal |
| Bug 135 | It hangs a rank after a vote of four or five steps, and all 674 votes took one | A copy that hangs after any vote passed, six hangs of six |

The last two were looked into only by a model that also wrote fixes.
