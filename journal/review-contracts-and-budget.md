# Sixth review: changed fault tests, the tree's records, and the new budget

The verdicts are model-labelled. The model that gave them wrote none of the code or of the changes, except those under [its own](#changes-by-this-review).
It read every change to `faults/` and `tests/{faults,simulator,races,overload,system}` from 8e48277 up to 592872c. New files were only skimmed.
Where a limit had moved, it put the old one back and ran the test.

## Still weaker than before

| Test | What was eased | With the old form | Verdict |
|---|---|---|---|
| `overload/test_admission.py`: a newcomer's burst, its costly query, and dear queries beside cheap ones | The newcomer is now another user than the crowd | 11 cases fail | A real loss, by design. There is no reserve, so a connection gets only an equal part of its user's part. A new test holds that half such a part is never refused |
| `races/test_storms.py`: a stuck step | Timeouts of 2.5 s for 1.5 | 6 or 8 commands are acked, not 107 | A real loss. Further calls of a handler are acked only once the stall is known |
| `races/test_dear_commands.py`: a first burst | One step may take a call more, and the total 10 s of the budget more | 60 ms at one step, against 50 | A real loss, by design: a user may owe that much |
| The same file: a dead run's allowance | Others get at least one command, not exactly one | They get two | Harmless. The last of them is still refused |
| `races/test_fates.py`: a handler's command | It may add one reduction | Not run | By design, so that a handler's failure is known on all ranks. The test allows just one, and none for a parameter |
| `races/test_accounts.py`: binding for queries | Its least share is 1.5%, not 2% | 1.975% | Harmless, since that bound only shows that the test has work to do. The 5% is unchanged |
| `faults/scenarios.py`: `timers` | Its probe has a user of its own, and times a reply's age | The probe was shown 3 and 11 of 12 steps in 60 s, at a0e01cf | As strict about deaf agents. With one made deaf, the old and the new both failed where ranks answer, and both passed where agents do. It no longer notices that one connection starves in its own user's crowd |
| Expected failures for bugs 157, 161, 164, 165, 166, 167, 244, 265, 282 and 426 | Deleted, or turned into tests of what happens | | No promise that held is untested. But nothing fails now if these limits stay, so the manual has to state them |
| `races/test_drift.py`, bug 163, and `test_beyond_the_budget.py`, bug 153 | Expected failures became tests of a 90 s wait, and of the charge | | The limits are accepted, not removed |
| `races/test_old_closings.py` | Two tests give `apply` the time | | An earlier release's untimed action at a closing's own step has no test. `log/test_released.py` replays and resumes untimed actions at other steps |

## Eased, and then restored

| Test | What had been eased | What restored it |
|---|---|---|
| `overload/test_admission.py`: evenness | 2.5 times the mean, for 2 | The connection that has had fewest now goes first. This also ended refusals of a modest connection among 100 |
| The same file: gathers beside a crowd | 9, for over 10 | A change to the scheduler |
| The same file: a query that loses its frame after a wait | It waited 3 ms, so the case had gone | It waits over 0.25 s again |
| `overload/model.py` | `retry_after` had lost its bound of 30 s | The bound. A real subscription had slept on a `retry_after` of about 1,100 s |
| `races/test_storms.py`: a stuck step | Under 200 acked, for under 180 | The old limit |
| `races/test_accounts.py`: binding for queries | 90 replies, for 100 | The old limit; there are 214 |
| `races/test_failing_again.py` | Two checks of a replay after a revision had gone | Both, now on all four ranks |
| `faults/` | Every solver passed `last`, so no trial had `close()` apply a command | The trial `abacus-closings-unnamed` |

## As strict, or the case has a test

| Change | Why |
|---|---|
| Function bindings, `last=True`, `ids=True`, renamed seams | No assertion changed |
| Moves and passed closings went to `test_old_closings.py` | They are for old logs. `test_endings.py` has the refusal and each cure, and the cases of bugs 31 and 223 |
| `simulator/checks.py` lets only a closing's command move | Stricter |
| `test_failing_again.py` and `test_resumes.py` pass `revise` | Each also checks the refusal without it. Other words of an error are no longer a change, by design |
| Trials revise only after a skip | Stricter, since any resume could revise before |
| `_prove_life` accepts `Resumed` once | Only from a client that last saw an earlier attempt, and its next command must apply within the same deadline |
| Timed schedules under an untimed `apply`; a delete at start-up; an unknown id | Each is now a refusal, and has a test of that |
| `overload/`: capacity counts 50 µs of carrying, not 30 | The bound is still all that the rate pays for |
| `overload/`: loans and shared debt | Others may now not be delayed at all. The controller's part is in `budget/test_controller.py` and `simulator/test_budget.py` |
| `system/`: statuses 137 and 143, scripts, the printed token | The new contracts. The scripts are rows of `launch/test_scripts.py` |
| `system/test_taken_port.py`, bug 148 | The expected failure asked for the impossible. The refusal is still tested |

## Changes by this review

No other model has checked these. Besides the last three restorations above, they are all in `faults/` and `tests/faults`.

- **`partial`.** A third of Abacus's adds now subtract from a field that can't go below zero. This changes the workload, though no seed's draws.
- **Hidden writes.** Abacus's model did not know that a write under a finer patch is rejected, and gave 27 false violations in one trial. It now works that out for itself, and the same record passes.
- **Fences.** No command may apply before a step that its client had seen, and `Resumed` needs a resume. WebSocket commands state what was seen. HTTP's are not checked.
- **`Idempotency-Key`** names every second HTTP command.
- **`last`.** `close()` must apply nothing after it, and the ended run must show its last step. The allowances for moved commands, and for a last step shown twice, are gone.
- In the trial without `last`, a `last_kept` query may lack `close()`'s commands from when the run is told to end, and `ended` is an honest error.

`partial` and the fences have planted violations in `tests/faults/test_abacus.py`.

## The tree's records

The design of `wire/records.py` is sound. Each link has two fresh keys, one for each direction, carried inside mutual TLS 1.3, so they are as secret as its own, and a recorded opening can't be replayed.
The nonce is a counter that is never sent or reset, and a key changes after at most 64 GB. The length needs no check of its own, since GCM covers it.
There is no farewell, so an end can be cut short unnoticed. That loses nothing here, since links carry whole messages and treat every end alike.
The dialler relies on the server sending no session tickets, which `secure.py` sets.

The product's own ends ran over a relay, on both event loops.

| Trial | Result |
|---|---|
| An opening and three messages, split at each of 3,216 bytes | All arrived |
| Cut at each byte | Refused or closed, and only whole earlier messages arrived |
| One bit changed in each byte | Nothing wrong arrived. Two changes were to a version that TLS ignores. After 24, the ends waited for more bytes, which only the tree's timeouts would end |
| 43 MB unsent, then a flushing close | All arrived |
| A peer that doesn't read | Dropped |
| 262,194 records, past a real change of key | All arrived |
| A large message at 2 Mbit/s | **The link seemed silent for 1.1 s,** against 0.07 s with TLS, and the tree gives up after 0.7. Part of a record now counts as a sign of life |

## The budget, as a user meets it

Two users tried nine ordinary requests after each of 14 disturbances, on four ranks with 25 ms steps and agents on their cores.
Service came back within seconds after a paused or stuttering rank, a frozen or killed agent, a frozen gateway, a flood of gathers, a slow handler and the run's end.

These did not, until their authors had mended them:

| After | What happened | Cause | Now |
|---|---|---|---|
| A budget of 0.1%, and then 5% again | A subscription gave nothing for over 5 minutes | It slept for all of a `retry_after` | All nine work within 2 s |
| The same | A gather of 2 MB took 6.6 s, a minute later | An agent's debt was kept as a time, at the pace of one moment | The same |
| A rank was paused for 6 s inside a handler | Its user could schedule nothing for 510 s | The pause was billed, and debt held schedules back | Schedules go at once |
| A view that had been quick took 2 s | No answer, and a wait of 570 to 1,400 s | Its whole answer was dropped as stale, and the retry refused for the first try's debt | It is answered |
| An agent froze during a view of 0.15 s | The user's quick view waited 80 s | The debt was priced at one moment's rate | 11 s |

A view of 2 s still holds back its user's views of the same class for about four minutes, even calls that would be quick. Three gathers in a row often take 4 to 6 s.

**What this taught.** All of these came from a figure that was right when it was worked out, and was then kept: a time to retry, a price, a weight. The simulator's tests had looked at steady states.
