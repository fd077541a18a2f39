# Review of the tests that the testers changed

The other reviews of this release were made by its testers, who then changed some tests themselves. This page covers those changes, and any other since f1502234 that no review had covered.
A model that had not written the changes made these verdicts, so they are model-labelled. Paths are under `tests/`, except those in `faults/` and `experiments/`.

## Weaker, and put back

| Test | Change | Why it was weaker | Now |
|---|---|---|---|
| `faults/campaign.py` | The trial `abacus-closings-unnamed` was removed | No other trial has `close()` apply commands with three gateways. The short test has one gateway and three rounds | The trial is back, with its old settings. It passed at seed 1, with 6,893 replies checked |
| `gateway/test_command_backlog.py` | `per_step` has gone, so a reaction of 80 ms keeps commands to one a step | The budget then held the burst back by itself. With the limit on open commands removed, the old test failed with 900 acks, and the new one passed with 136 | A third case has the command timed as free first. It gets 168 to 175 acks under the same bound of 200, and 900 without the limit |

For that trial, the allowances for a solver with no `last` moved from `test_abacus.py` into `check_by_contract`, in `faults/abacus/checks.py`. Their logic is the same, and other solvers get none.
The reviewer wrote these two repairs, which [another model checked](#a-second-review). It also wrote [the tests of a dip in the rate](dip-in-the-rate.md), which [another model has since checked](#a-third-review).

## The other changes by testers

These were judged by reading.

| Test | Change | Verdict |
|---|---|---|
| `faults/checks.py`, `tests/faults/test_abacus.py` | Two allowances left the common checks | Stricter than f1502234, but they are moved and not gone. A refusal must now name the true last step and the cure. The allowance for `last_kept`, the seed and the workload are the same |
| `faults/abacus/model.py` | A thin box between two rows of centres is `partial` | Rightly changed by the contract. It still demands one exact outcome and the same values |
| `races/test_endings.py`, only `looking` | It is back | It is word for word that of f1502234 |
| The same, `looking or last` | Its solver sets its layout when it looks | Narrower than its first form, which no release had. That form contradicts the row above, so it can't be put back |
| `simulator/test_slow_parts.py`, seed 13 | An expected failure is a plain case | Stricter, with the same seed and limits. But the seed passes by chance, so no test now shows this cause of bug 911 |
| `rank/checking/test_breaches.py`, a name that is used again | An error became a warning | Rightly changed. The manual of f1502234 allows a resume to repeat the `delete`, so the error ended sound solvers. The test demands the warning in that case alone. No release had the error |
| `rank/checking/test_solvers.py` | A case with `revise`, and a solver's file has a new name | As strict |
| `experiments/final_check` | The judge identifies a track by its order's index | Stricter |
| `past/test_days.py`, `bmi/test_command.py`, `races/test_beyond_the_budget.py` | More cases | As strict. The earlier cases remain |
| `views/test_batch.py` | It reads the keys through another function | As strict |
| `console/test_intent.py`, `console/test_words.py` | A third case, a token that can be revoked, and a stand-in's method | As strict |
| `launch/test_moving.py`, `launch/test_replacing.py` | A successor's copy at another path needs `adopt` | Rightly changed by the contract. The first folder still hears nothing of the copy, and must give the same refusals |
| `launch/test_restored_past.py`, five rehearsals | The first restore can't write to the old log | Rightly changed, since a restore now stops a log that it can write. The assertions are the same, with one more |
| `simulator/homes.py` | A hook for a second operator | As strict. The first operator does what it did |
| `upgrades/test_mixed_releases.py` | The job must also end | Stricter |

## Changes that no review had covered

| Test | Change | Verdict |
|---|---|---|
| `races/test_agreement.py`, `test_batches_of_writes.py`, `test_failed_groups.py`, `simulator/programs.py` | They no longer pass `per_step` | Rightly changed by the contract. Each seed keeps its program |
| `races/test_dear_commands.py`, `test_schedules.py` | Handlers declare 10 ms | As strict, since that was their price before |
| `rank/log/test_closings.py` | A replay of an earlier release's log names two commands in `revise` | Rightly changed by the contract. It compares the same state |
| `log/test_member_disks.py`, `log/test_resume.py`, `races/test_failing_again.py`, `simulator/test_budget.py` | New tests only | Stricter |

Nothing in `overload/` changed.

## Marks and budgets

| Kind | Where | Verdict |
|---|---|---|
| Expected failures with new words | Bugs 532, 756 (twice), 1095 and 1523 | They are as strict, and expect the same errors |
| New expected failures | Two in `past/test_early_checkpoints.py`, and one in `tracks/test_lost_copies.py` | They show faults that are still open, and replace no test of a release. One is the full form of a new test that failed, on the same workload: a record lists a false gap after a resume |
| New skips | `launch/test_home.py` and `upgrades/test_mixed_releases.py` need etcd, and `tests/faults/test_site.py` needs namespaces | Each is in a new test, and depends only on the machine |
| `budget=` | Nine new uses, all in new tests of other things than the budget | No existing test's budget was raised |

## A second review

A model that had written none of these changes, nor the review above, made these verdicts.

| Test | Change | Verdict |
|---|---|---|
| `simulator/test_seeds.py` | It wants each rare branch 6 times in 150 seeds, where it wanted it once in the first 25 | As strict as a rate, but not seed for seed. See below |
| `solvers/clocks_apart.py` | At one step, the other ranks wait up to 2 s for rank 0 | Stricter, since the hard order of ranks no longer depends on a sleep of 20 ms. The deadlines and assertions are the same. The five passing cases that reach that step still pass, and the expected failure still fails by its hang |
| The trial `abacus-closings-unnamed` | It is back | As strict, by reading. Its entry and settings are those of f1502234, and a solver that passes `last` gets no allowance |
| `gateway/test_command_backlog.py` | The case that is priced as free | As strict. It has the old 900 commands, 5 s, budget and bound of 200 acks, and also bounds the steps. It passed 9 runs of 9. The five that were counted got 168 or 169 acks, two of them while sharing two cores with six busy loops. A freeze of over 2 s would lift the limit by design, as it would in the old test |
| The nine set-ups in `launch/` | A successor's copy is adopted, and a rehearsal can't write to the old log | The review above covers them. Their diffs remove no assertion |
| `past/test_early_checkpoints.py`, a solver that closes | The new test now ends its job in the ordinary way | Sound. It demands a complete track from before and after the closing. Its first form was never committed, so the two could not be compared |
| The same, an uneven solver and format 5 | The new test was split after it failed | As strict together. The passing half omits only one record's gaps, and a strict expected failure has the full assertion on the same workload. That fault is still open |

**The seeds.** The old form fails on today's code and the new one passes, so the new one does not imply the old. But the branch is no rarer. A recount found a refused checkpoint in 13 of 150 seeds, both at f1502234 and now, and no broken promise. The first moved from the 23rd seed to the 26th.
Both forms ask for one seed in 25. If seeds are independent, the new form is likelier to fail at that rate or below. It is less likely to notice a small fall that stays above it:

| Share of seeds that reach the branch | The old form fails | The new form fails |
|---|---|---|
| 8.7%, as today | 10% | 1% |
| 6% | 21% | 11% |
| 4%, the limit | 36% | 44% |
| 2% | 60% | 92% |

The new form runs 98 seeds today, and took 200 s on a core that it shared for most of that time.

## A third review

A model that wrote none of these checked them. None had to be restored.

| Change | Verdict | Evidence |
|---|---|---|
| `test_clocks_apart.py` runs the case of bug 309 six times (12689f9c) | As strict | Read only. The eight other cases, the limit of 20 s and the assertions are the same. The ninth must now pass six times to count as mended, and any of the six can show the hang |
| The two tests of a dip in `test_held_back.py` (4ecd9636) | New, and they replace nothing | Without the allowance for a dip, the short dip fails. With no refusal at once, the lasting one fails. Without keeping a job's pace, the test of one charge fails |
| `test_every_reader_sees_what_the_solver_had`, which showed the dip | Unchanged | Its file is the same as at f1502234 |
