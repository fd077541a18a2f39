# Seventh review: fault tests changed for the roofline, scale and recovery

The verdicts are model-labelled. The model that gave them wrote none of the code or of the changes, except [the restorations](#eased-and-then-restored).
It read every modification and deletion in `faults/`, `tests/{faults,simulator,races,overload,system,hosts,log,station}` and `tests/budget/test_charges.py`
from e3409c0e up to b84702c4, the later commit "Let marks speak for an absent member only on the operator's word", and [three earlier commits](#three-earlier-commits). That includes later edits to files that were new in that span, which one diff of the whole span hides.
The first versions of new files were not reviewed. Where a limit or a workload had moved, it put the old one back and ran the test, unless a row says otherwise.

## Still weaker than before

| Test | What was eased | With the old form | Verdict |
|---|---|---|---|
| `races/test_doubts.py`: false alarms, bf8d0c79 | A gateway's pauses are 4 s apart, not 1 s | Fails: the client is not back within a second | The timing moved to fit the system. Since 2a988fbf a late login puts off the return, on purpose. A new test keeps the old workload and its bound on repeats, and wants the client back within 6 s of the last pause |
| `simulator/test_slow_parts.py`: a distant gateway, 3c53e3fb | A client may move 3 times, not 2 | Fails with frames: 3 moves | Eased after it failed. The new check of the path does rule out going to and fro |
| The same file: all stations or all gateways equally slow, fc748360 | "No client moves" became "none leaves for slowness" | Fails: up to 2 and 5 moves in 30 s | Eased after it failed. Nothing bounds these moves, which gain nothing |
| `races/test_freshness.py`: two steps behind, 38b472fb | It no longer forces a frame at every second step | Fails: replies are two steps behind | The case went with its feature and the gateway's guard. The same assertion is now far easier. Frames are still spaced at very short steps, after a request has waited for one, and [while ranks drift](bugs/bug-582-old-replies-while-ranks-drift.md), and this test covers none of those |
| `faults/checks.py`, a5107865 | If the solver doesn't pass `last`, any `ended` is excused, and `last_kept` may be old as soon as the run is told to stop, not 1 s later | `abacus-closings-unnamed` fails: 6,498 `ended` at seed 1. With the 1 s, 5 replies fail at seed 2, and none at seeds 1 and 3 | It follows a limit that the manual states, and only in a new trial. But the excuse is too wide, since `ended` in mid-run would pass. None of the 6,498 came then |
| `faults/clients.py`, d149682e | Scatters are sent as surfaces | `arrays --seed 11` fails: 11 are `partial` | The old check was wrong, as [bug 527](bugs/bug-527-coarse-scatter-changes-its-integral.md) shows. The values and the check are the same, but these trials no longer send the default kind of scatter |
| `experiments/ledger/verdict.py`, 31542ce6, outside those folders | An attempt is held to a command's step only if all of its ranks applied it, or a reply showed it | Not run | Reasonable, since nothing fixes a step that no client was shown. But it excuses any attempt, not just a dead one |
| `log/test_member_{disks,losses,pairs}.py`, with the operator's word | Reopening by two members, and every case with a shared folder in `test_member_pairs.py`, set `LIVESTEER_NO_DISK_RESTORED` | Two sound members don't reopen the log, which is an expected failure again. The others were not run | The right trade: the test of bug 620 now passes unchanged. But bug 466 is open by default and has lost its expected failure. The pair cases no longer run with the default of a shared folder and no word, though by the code it acts as the folder with no cards does |

The first three need a change to when clients move, which was not small enough to make in a review.

Another model, which also changed the product, has since done this:

| Test | Now |
|---|---|
| False alarms | Left. Its old form demands a return to a gateway that pauses every second |
| A distant gateway | Back to 2 moves. A client that finds its gateway slow now asks the others from the top of its order |
| All equally slow | Back to none for gateways: a silence must be four times the other's round trip. For stations, one query is overdue at the onset, so 2 moves are allowed in the first 10 s and none later |
| Two steps behind | A new case holds spaced frames to 100 ms |
| `faults/checks.py` | `ended` is excused only from a stop until the run is well again. The 1 s was not put back |
| `faults/clients.py` | Every other scatter is of the default kind, on the cells' edges |
| The ledger's verdict | The last attempt is never excused |
| The log's members | All run with the defaults, and bug 466 has its expected failure. The case of a third that has just fallen silent ends the others, where it killed them: [only that can be made safe](log-absent-member.md#seals) with no wait in each ack |

## Eased, and then restored

| Test | What had been eased | Restored by |
|---|---|---|
| `races/test_loops.py` | Under 10 queries had become 10 for each 0.3 s that the test took | fbb502b9 |
| `races/test_subscriptions.py` | Every subscriber swallowed `Unavailable` | fbb502b9 |
| `races/test_stock_writes.py` | `_open` stood for `under_way`, but leaves out fates that are in a ballot | fbb502b9 |
| `races/test_one_step.py` | It froze `station1` in place of `station0`, since node 1 has changed cells | fbb502b9 runs both. The old region can't be expected of the new cells |
| `simulator/test_budget.py` | All four planted faults also switched off the ranks' hold | fbb502b9. Its author found that "nothing is charged" depends on where batches fall, so a change of timing may make it report `fairness` again |
| `budget/test_charges.py` | The test of every second step was deleted, and its 5% with it | fbb502b9 keeps the workload and the 5%. The old share of frames fails, as designed: 3% of steps have one |
| `simulator/test_slow_parts.py` | The two bounds above had gone for all cases | fbb502b9, for the boundary lane and for equally distant clients |
| `races/test_replacing.py` | A pause of 0.1 s before a role starts from an old folder | bc8da924. The pause hid a fault of the simulator, which gave the successor the old copy too |
| `tree/test_convoy.py` | Deleted, though the convoy had only moved. `test_messages.py` has no late gateway and no batch of another attempt | 1b4e7646, on the new interface. Batches are now a step apart, and the wait is 5 ms for 10 |
| `simulator/program_trial.py` | 66 of 200 seeds vouch for their writes, in place of their old workload | de62af54 runs the 7 up to seed 15 both ways. The next 17 passed once in their old form |
| `log/test_member_pairs.py` | Eleven cases ran only with a folder that takes no cards | de62af54 runs them with the shared folder too |
| `faults/slurm.py` | It waited 180 s, not 120 | 55d3c991. A requeue took 91 s. Its fourth node and short credentials came with that new case, and stay |

The first run of `faults/slurm.py` failed, for a real bug that no limit would have hidden. After a rank was killed, `srun` ended a survivor and exited with 143.
`tend` took that for a user's stop, and the job ended with restarts left. 9300ec60 fixed it, and one run after that passed.

## As strict

| Test | Change | Why |
|---|---|---|
| `races/test_resumes.py`, two tests, and `log/test_resume.py` | The attempt first reaches the skipped command | The old forms fail, since they demand [bug 531](bugs/bug-531-skip-outlasts-a-stopped-resume.md). Every assertion stays |
| `simulator/program_trial.py`: `_check_refusal` | An outcome may become `skipped` | Only for a command in that job's own list, for the same reason. Read, not run |
| `races/test_endings.py` | Eight cases replace an expected failure | Stricter: all ranks must be refused. The old toy fails only because it doesn't catch the refusal in `close()` |
| `races/test_waking.py`: a lost agent's stall | `>=` for `>` | The old form fails on the step that was under way, which is fresh. With the stall made to count, the new form fails: step 27 for 279 |
| `races/test_loops.py`: a dead run | No polls, for 1 to 25 | Stricter. It must still go on after a resume |
| `races/test_subscriptions.py`, `simulator/test_dear_frames.py` | Every step is kept | The old forms demand the deleted thinning. The first can't run, as its frames' cost came from deleted constants. Waits, service and the 5% are unchanged |
| `races/test_sending_in_slack.py` | Deleted with its feature | Not run. `test_seeds.py` has its 20 seeds |
| `simulator/test_budget.py`: "the rate never falls" | Planted in `_rate_that_fits` | The old plant no longer breaks the budget. The load and the expected violation are the same |
| `simulator/cores.py` | Upkeep is spent after `Voter.count`, and standing questions cost time | The same cost, once for each ballot. The new options default to the old workload |
| `log/test_member_disks.py`, `test_member_pairs.py`, `races/test_fences.py`, `test_resumes.py` | Expected failures must now pass | Stricter. But the two of the log pass only by a rule that [can lose an acked command](bugs/bug-620-marks-that-lack-an-ack.md), and is now off by default |
| `overload/model.py`, `simulator/{reference,seams,users,world}.py`, `system/hosts/test_hosts.py`, `system/fake_scontrol.py`, `faults/site.py`, the set-up of `races/test_waking.py` | They follow new names and features | No limit or check moved |
| `faults/week.py` | More troubles, the same clients through all jobs, and twice the calm as a job starts | Stricter on the whole. Read, not run |

The other changes only add cases.

## Three earlier commits

| Commit | Verdict |
|---|---|
| a5107865 | Stricter, but for the excuse above. A closing's command may no longer move, and fences, partial writes and the last step are checked. A third of the adds now subtract, and one that clips at zero would look the same if it applied twice. The other adds and the folds still show that |
| 5f09e83a | Stricter: an excuse has gone. The assertion that became a count of attempts only read back a flag that the scenario had set |
| e3409c0e | As strict: the model still gives one status and one state for each command. But it was changed to match the product after two trials failed, and the manual's promise about groups was narrowed with it. The product's rule is older and deliberate, from 07ddfe69 |
