# Eighth review: tests changed for history and solvers

A changed or replaced fault test must be as strict as the old one. This review covers all changes to `tests/` and `faults/` after 81f3c168.
Its verdicts are model-labelled, by a model that wrote none of the changes in the first two tables.

## Weaker, and now restored

| Test | What had been lost | Now |
|---|---|---|
| `simulator/test_programs.py` | The batch ends once it has reached every rare branch. That took 182 seeds, and came to take 16. This was the whole of its fall from 368 s to 28 | 200 seeds, in 12 parts. Seeds 16 to 199 showed no fault |
| `simulator/test_tracks.py`, random faults | The budget's thinning was patched out | It is on, and the oracle follows each step that was left out through resumes. A second case leaves out 30% of steps. With those steps not counted as missed, only that case fails |
| `races/test_boundary_lane.py`, the dear query | The network's delay was set to 0 after a failure | The delay is back; see below |
| `rank/objects/test_audits.py` | The rate was averaged over 80 s, not 40 | 40 s |

## As strict

| Test | Why |
|---|---|
| Generated programs, replies from a pause | An early index is accepted only if the ranks stood at that very step and index. A pause's frame with its index raised by one is caught in 11 s |
| `frames/test_board.py`, an agent that dies while staging | Publishing a batch before its copy is caught |
| `simulator/seams.py` | Only `rank/pauses.py` may sleep in the loop |
| `simulator/test_budget.py` | No limit has changed. Its baseline now follows the last rank. It runs with the courier off, so it says nothing of the courier's charges |
| `budget/test_{sensor,controller}.py`, `agent/test_slack.py` | Exact values, for new rules. The sensor has gained a random test that it never reads low |
| `faults/keeping.py` | It excuses the soak's own orders by index, and one firing of each alarm |
| `log/members.py` | The same 2 s, by a call that cannot swallow its caller's deadline |
| `faults/`, `launch/test_losses.py`, `log/test_old_names.py`, `races/test_freshness.py` | Stricter, or the same through a new interface |

## Still weaker

- `log/test_member_losses.py`: two members are now ended, where they were killed, while the third has just fallen silent.
  With kills, both cases stay closed for the whole 120 s. They passed only under `LIVESTEER_NO_DISK_RESTORED`, which is gone.
  The kills are back as strict expected failures, like the killed cases of `test_member_pairs.py` and `test_member_disks.py` (bugs 38 and 466).
- `simulator/test_slow_parts.py`, all stations equally slow: clients may move twice in the first 10 s. That is stricter than at 81f3c168, but its first form allowed none.

## What the first whole run of the checks found

21 of 6,707 tests failed. Fifteen used an interface that had changed, and two were of slow parts, which the client's mending covered. The other four:

| Test | Cause | Cure |
|---|---|---|
| Large scheduled writes added 12 to 15% | **The system.** A polygon took 100 µs for each patch that has its own array. Once the guess was divided between ranks, it was a third to a half of the truth | Masks are made for many patches at once. 1,024 patches of 32 by 32 take 20 ms, not 122; 16,384 of 8 by 8 take 158, not 1,581. The latter is still four times its guess, since gateways know no count of patches |
| 1,000 simulated nodes ran out of descriptors | They need 16,000 of 20,000. A simulated rank can leave one behind, as at 81f3c168, and there are more trials now | The case runs in a fresh process. The leak was not traced |
| The dear query was retried once | It forbade the designed retry of a batch that a boundary splits. At 81f3c168 it fails at 2 of 40 nearby step times | With wary nodes it allows no retry. Otherwise it allows one, for a batch that was seen to be late. A second model read this and found it as strict |
| Frames were kept at the target | The target had risen above the test's load | The load is the target plus 0.3 points, as it was |

The second whole run, at 23d2fcde, had no failure in 6,849 tests.
Later commits changed the simulator's timing, and a client then left one of three equally slow gateways, after one lucky round trip to another.
A short silence now moves no client whose gateway has lately been slow, unless the other is much quicker. The test is unchanged.
Two first guesses were wrong: an overdue query, and an answer to an earlier login.

## Tests that depended on luck

- The console's dead run was killed from outside, perhaps at a kept step. The solver now dies three steps after its last frame.
- Five files placed orders under the default budget, with steps of 20 to 30 ms. They now have all of it.
- Four tests read a record's last step at once, though a read waits only a second for steps that are on their way. They now wait for the step.

## Open

- Seed 67 of the tracks' trial, which the checks don't run, failed its test of life with thinning on or off.
  Orders were not the cause. One user's commands take 0.70 s of the first 3 s, where a collective takes 2 ms, and that user was then refused for over 12 s.
  It passes since de627e7e, but the overshoot at the start remains. Seeds 0 to 66 pass.
- The checks install JAX but not PyTorch, so the cases for PyTorch, CuPy and Numba's arrays are never made there, and show as no skip.

## A second model's check of those restorations

Model-labelled. The generated programs, the console's dead run, the history, order and backup tests are as strict as before. Two things are not:

- The tracks' random-fault test excuses any step that was left out. Dropping every 17th passes it, though `exact_through_deaths` catches that.
- Commit 03a48717 also holds back an early failover on links with round trips over 40 ms. At 50 ms, leaving a frozen gateway takes 0.65 s where it took 0.35.
