# Ninth review: eased tests, and what is still weaker than in 8e48277

The verdicts are model-labelled, by a model that wrote none of the code. No other model has checked its own restorations.
It covers each change to `tests/`, `faults/`, `experiments/promises` and `bench/` from 57c85851 to aecd3425. Most files had moved, so functions were compared as syntax trees, wherever they stood.
Of the solvers that left their strings for files, each line with a number or an assertion was traced, and four were read whole.

## Still weaker

Unless a row says otherwise, the strict form now runs beside the weaker one as a strict expected failure. None of these loses data or gives a wrong answer.
No product code was changed: most follow from how the budget is shared, or from when clients move, and neither is a small change.

| Test | The strict form asks | The system gives |
|---|---|---|
| `overload/test_admission.py`, 11 cases | Room for a newcomer, or a share for dear queries, in their own user's crowd | A burst or costly query goes unanswered, or ends 2 ms over its limit. Dear queries take 83%, not under 75. Another user is served as before |
| `races/test_storms.py`, a stuck step | 107 acks in 1.5 s | 6 or 8, and 107 in 2.5 s. A timed handler's upper limit is 3,200, not 180 |
| `races/test_dear_commands.py`, a first burst of 15 ms calls | Under 50 ms at one step, and 0.69 s in all after a freeze | 60 ms, and 1.07 s |
| The same file, a dead run | Ten more clients of a looping user get a command each | Five do. The test had made them other users, which no review had noticed |
| `races/test_accounts.py`, binding for queries | A lone client's looks get over 2% | 1.975%. The weaker limit has risen from 1.5 to 1.9 |
| `races/test_doubts.py` | A client returns to a gateway that pauses every second | It stays away until that ends, on purpose |
| `simulator/test_slow_parts.py`, newer than the release | No move when all stations are equally slow | Two, at the onset |
| `budget/test_controller.py`, eased by 959107e7 | A rate is cut within ten periods | No cut by then at 1.25 times the load that fits |
| `log/test_member_{losses,disks,pairs}.py` | Killed members reopen the log while a third is away | Bugs 38 and 466. They were strict expected failures already, as they were in the release |
| `faults/scenarios.py`, `timers` | A client of the crowd's own user sees steps under about 0.28 s apart | Restored where the budget is lifted. At 5% two probes of three read 0.51 and 0.55 s. That depends on the machine, so it has **no expected failure** |
| `faults/checks.py`, with no `last` | `last_kept` is excused only from a second after the order to stop, and `ended` never | Both are now excused only after the last step, where the order had been enough. `close()` no longer keeps that step, so there is **no expected failure**. `expect_last_step` tests the promise with `last`, and `races/test_endings.py` the error without it |

The campaign's `timers --seed 2`, with the old probe at 5%, was stopped after 240 s with no verdict.
`abacus-closings-unnamed` passes the narrower checks at seeds 1 and 2. Seed 2 also passed once with the plain second, though an earlier review saw it fail.

## Restored, and passing

| Test | What is back |
|---|---|
| `overload/test_admission.py` | One user for all, beside a crowd of 100 and beside a runaway's surprise |
| `races/test_dear_commands.py` | The limits on a first burst of 0.2 s calls, and the status after the first 20 s |
| `simulator/test_tracks.py`, random faults | A case that excuses no step. With every 17th dropped, only that case fails |
| Slow views in a row | It tested the deleted `Grant`. The same load is now in `budget/test_controller.py` |

The sixth review's restoration of 100 replies in `test_accounts.py` matches the release. That file's 10 allowances, where there were 20 balances, count another mechanism's periods; all ranks must still agree on each.

## Changes since 57c85851

Only the controller's test, above, was eased.

| Change | Verdict |
|---|---|
| Moved and joined tests, and solvers in files | The same limits and loads. Of 2,345 tests, two became one table |
| The planted wait avoids ranks' faults | As strict: the same 1.5 s must be found |
| A frozen station's bounds, 06f02cce | Stricter: the longest wait may be 0.75 s, not 0.95 |
| The simulator's slowness, stalls and long step | They are off by default, so old loads are unchanged |
| Its stacked watches and logged stacks; the week's handover | Stricter |
| The benchmark's status is a mean over half a phase | Sound |
| Memory against a bare run of as many steps | Right in kind, and **rough by two copies**. A bare run of two ranks had no peak at its start or end, but rose by 2.1 copies in one jump. It has no refines, and lasts a little longer than the measured span, so it may have a jump that the steered run lacks. The 5.9 copies by parts are safer to quote than 4.1 to 5.1 |
| "Back after" leaves out queries that needed a lost agent | It matches the target, but **it flattered**: those queries also left the count of failures. They include all that cover the whole domain, for 3 s even after a kill. Their failures and the old figure are now printed too. Only that figure compares with earlier runs |

## Expected failures

| Mark that was not strict | Now |
|---|---|
| Bug 309 | Strict. It failed in each of three runs |
| Bug 466, a restart seconds apart | Removed, as that case passes. A new strict case holds the partner back for all of the founder's 8 s |
| Bug 401 | **Still not strict.** It depends on one core's speed |

Bugs 153, 157, 163, 165, 166, 244 and 265 have the release's expected failures again. Bugs 167 and 282 share one, of the controller alone.
Every known issue that loses a command or gives a wrong result has one. These have none:

- Bug 148, since no process can hold a port from `init` to the start.
- Bug 164. The release's test passes now, though the bug is open, so the simulator doesn't show it.
- Bug 426, a million triangles declared anew, and old replies on nearly full links.
- Two variants of issues that have a test: a function that returns the wrong array, and a track's lost file. A passing test checks that the second is reported.

## A second review

A model that wrote none of them read the changes to existing tests and checkers after aecd3425, up to 71afd0ff. It ran none of them. 9f99f2b6 and af475446 only add lines, and were not read. No existing case got a looser numeric limit or another seed, but the new last check was relaxed twice.

| Commit | Verdict |
|---|---|
| 56054955 | Stricter, provided that the last step ends after the order to stop. Otherwise its two excuses could begin earlier than before. |
| 6b24d42e, 2a79a4cb | They only add, restore or tighten. Many restored limits are strict expected failures, so they are recorded and not met. |
| d755492b, the judge | Sound. It adds only steps at which the run stood paused, and their flags must still be wrong on purpose. |
| d755492b, the wait for health | Wider than needed. While paused, one problem that says "as a ghost" excuses every problem that needs a person, at any step. |
| d8e16608 | Cuts between members last longer, which is stricter. But after a disk is swapped or a host replaced, the trial now waits up to 40 s for its log member to vote. That wait comes before the recovery limit starts, and the next fault can't meet a member that is still refilling. |
| 71afd0ff | It adds a real failure, seed 7567, as a strict expected failure. Its mark would accept any other failure of that seed too. |
| da77f6e6 | The old case is as strict as before. Only the new one allows sharing, in 15% of samples. |
| The rest | They only add tests, seeds or notes. |
