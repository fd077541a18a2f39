# Third review: tests that were changed while bugs were fixed

A model that wrote none of the changes read every change to an existing test, checker or fault trial from 8aa53b2 to dfc9b21, and the six commits of
[the last such review](review-changed-tests.md). Where a case had been dropped, it ran that case against the new code.

## Looser, and mended

| Test | What it had lost | Now |
|---|---|---|
| `tests/rank/log/test_last_commands.py` (abefb95) | A case that had passed: a replay past the end of its log, with only closing's command at the last step | **It fails.** The fix of bug 268 applies that command a step late, so the level is 9,081 and a resume's 10,080. That is the stated cost of [the fix](closing-is-recorded.md), and is marked as bug 223 |
| The fault checker's stalls (93d113f) | It kept only the last time of each step. So after a resume, all the time from the checkpoint to the crash was a stall, and excused an old step or a false denial under `last_kept` | Every logged step counts. CI's trials showed no violation with that |
| `test_only_what_closing_applied_may_move` (c23fd0c) | Its replacement is right, but nothing tested the rule any more: with the rule deleted, both files of resume tests passed | A case in `tests/log/test_resume.py`, which fails without the rule |
| `tests/grant/test_costs.py` (365445e) | A new test overwrote the one of a slow rank among thousands | Both pass |
| A solver that deletes as it starts up (b8fe098) | It set a parameter to its default, which proved nothing | It also sets another value, and expects the refusal |
| `test_backlog.py` (995800b) | The new formula allows as few as 1,725 answers, where 2,000 were wanted | Both limits. It gets 2,063 and 2,016 |
| `test_edit_cost.py` (6b2f392) | Two million points had become 4,000 wide rows | Both pass |
| `test_swaps.py` (f66128e) | The short rest, after which a copy is known within 6 steps and not 30 | Both pass, and no step may be stale meanwhile |
| Queries with no quorum (ec85b13) | The case of a log with no command | Both pass |

`tests/races/test_objects.py` had failed without its fix only because the toy's checkpoint was too large. With the limit lifted, it now fails because links are dropped for a 71 MB message.

## As strict, or stricter

| Change | Why |
|---|---|
| `counted_steps` in `faults/checks.py` | It moves only skipped commands, which change no state |
| `faults/abacus/fronts.py` | cc734d4 let a slow client withdraw commands, which could hide starvation. c4240ae took that out again |
| The double resume | The old job writes no checkpoint until its last, which must now be refused |
| `test_freshness.py`, `tests/overload/model.py` | They plant a loan, or there would be no debt to test. No assertion changed |
| `test_storms.py`, `test_costly.py` | Each gained a limit |
| Bugs 315 and 359; efb7fb3 | The old job is now refused in every case, and the budget must be the confirmed one. One expected message follows its new words |
| `test_audits.py` | It had a finite bound over a NaN, which the manual forbids |
| fe1813e, 3aa7095, 37ff81e | They withdraw excuses and restore cases |
| 7ec59d3 | Every seed stays. The stuck run's answer may now be reached on purpose |
| 09c2c97 | It accepts a refusal only for a confirmed command, and checks replies for those too. The refusal's own time is not measured |
| 4a0af91 | It added a failing case, which a6bc082 fixed |

The rest remove marks of fixed bugs, follow new names or add cases.

## Exact tests of a promise that changed

These hide nothing, but users get less than the first test asked for.

| Test | What it now expects |
|---|---|
| Bugs 310 and 341 | A refusal, and that its advice works. The two solvers make the same calls and need different values. One of them worked with 8e7a9b2 |
| Bugs 308 and 343 | That the corrected advice works. The first advice still doesn't |
| Bug 337 | A failed group is not taken back once a reaction has run |
| `test_grant.py` | A third slow query is a debt, where the second was. That is the fix of bug 330 |
| `test_accounts.py`, `test_storms.py`, `test_costly.py` | They were looser than the release's: three waiting effects and not two, 6 untimed commands and not 107, and gaps of 30 steps and not 10 at the default budget. [See below](#the-releases-three-limits) |

What is left of [bug 362](bugs/bug-362-equal-nameless-commands.md) can't be fixed. While the first connection is open, a repeat and a second command that is meant look the same, so any rule
would lose one or double the other.

## A fault test that failed

`test_a_damaged_disk_loses_no_command[14-5]` failed once, with three trials on three cores of a busy machine, and is bug 401. All five members had become voters, but the last wait found no leader for 60 s.
The log's slow calls took up to 4.2 s, and the harness wants ten calls in 2 s, and [the cause is a lack of CPU](bugs/bug-401-no-leader-seen-after-damage.md). One run by itself passed in 30 s. The test is unchanged.

## Later changes, from dfc9b21 to 2cb4d5c

Another model, which wrote none of them, read these.

| Change | Verdict |
|---|---|
| A driver that waits for a script (deleted in 69d4f46) | **Looser, and mended.** It passes on the present code, and is restored. Its successor sends SIGTERM, and it sends SIGINT |
| dash's trap on EXIT (69d4f46) | **Users get less.** One test was deleted, and another no longer expects the copy. The deleted one fails: nothing is copied, and the exit code is 0. That is the stated cost of [bug 394](bugs/bug-394-next-line-behind-a-program.md), and the manual promises that trap only with bash |
| `test_grant.py`: the third slow view is a debt | **Looser by design,** since the second was bug 330. Two charges in a row are still a debt, and three views are expected to fail in `test_beyond_the_budget.py`. The loans had no upper limit in this test, and now have one |
| `_EVEN_PARTS`, from 3 to 2.5 | **Tuned to two tests,** but neither was changed, and there is no special case. See below |
| Bug 380's added assertion | Stricter. It pins the values as well as the replay's agreement. An upgraded run keeps float64 where a new one has float32, as the manual says |
| The fixture in `test_plan.py` | As strict. Since the fix of bug 418, `init --resume` would dial those tests' made-up hosts. It never did in them before. `tests/system/test_run.py` tests the refusal with a real gateway |
| A test deleted from `test_spending.py` (aa40f56) | It went with the code that it tested, which was undone. Bug 167 stays partly fixed |
| `tests/rank/commands/test_undo.py` | Stricter. The old cases keep their assertion, and gain the other order and a check of the error |
| `faults/stage.py`, and the other changes of d7d9063 and 4a4da04 | As strict or stricter. They are the mends above |

The rest remove marks of fixed bugs or add cases. No trial's limits, timing, workload or seed changed, and nothing changed in `bench`.

### How narrow 2.5 is

All of `test_admission.py` passes at 2.25 and 2.5, and fails at 2, 2.75 and 3. Its model has one seed, so others were tried:

| Test | Seeds that fail at 2 | At 2.5 | At 3 |
|---|---|---|---|
| A caller that presses is not starved | 0 of 8 | 0 of 8 | 8 of 8 |
| A crowd that joins a runaway | 3 of 8 | 1 of 8 | 0 of 8 |
| A crowd leaves savings for a newcomer | not run | 1 of 6 | not run |

So 2.5 is a real compromise, and no accident of one seed, but the one seed hid two misses. With seed 6, the joining crowd's 98th percentile is 0.309 s, against a limit of 0.3.
That seed also fails with the fix of bug 376 switched off. With seed 3, the savings reach 27% of full, where 40% are wanted. Both are now tests that are expected to fail. [A reserve](overload-reserve.md) has since replaced the constant, and both pass.

## The release's three limits

A model that works on admission tried to restore each.

| Test | Result |
|---|---|
| `test_storms.py`: 107 untimed commands while the step is stuck | **Restored.** Agents now report whether a rank is busy with a command. If none is, and nothing has applied for 0.7 s, a gateway stops waiting to time them. Before, it needed a stall to be declared |
| `test_costly.py`: no gap of 10 steps at the default budget | **Not restored.** It failed in two runs of four. Upkeep took 2.2% and frames 3%, which leaves queries 6 ms a second, and each takes 10. The limit holds at a budget of 20% |
| `test_accounts.py`: two effects that wait, and not three | **Not restored.** The ranks see the same in two pauses, which must [shut nobody out](bugs/bug-155-pause-charged-to-commands.md). Holding back only the sender would pass both tests, but would refuse the user of that bug for minutes again. It takes evidence of a pause, such as a thread that ticks in each rank |
