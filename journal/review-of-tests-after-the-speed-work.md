# Review of the tests that changed with the speed work

These verdicts are model-labelled. They were checked by a model that did not write the changes.

The speed work moved much of a step's end into C and changed when messages travel, so existing tests had to follow. This page asks of each whether it is as strict as at 5ebbc003. The list is `git diff 5ebbc003 --diff-filter=MDR -- tests faults bench/stage/episodes.py`. It was last read at 8aaa8ac7. Nothing in `faults/` changed.

## Tests that had become weaker

| Test | What was eased | What was done |
|---|---|---|
| `simulator/test_held_back.py`, a flood gets as many answers | Its third assertion became an expected failure, which a flood with no answers would have met too | It had caught a real regression, which is fixed (see below). The test is as at 5ebbc003. Seed 1, which failed then too, is a separate expected failure |
| `races/test_shared_topics.py`, a shared view's pace | Both cases of the boundary lane lost `charges <= due + 2` | The check is back in `[boundary-1]`. **`[boundary-10]` is still weaker:** it has 24 charges for 20.9 updates, and its other checks allow 26. The old check fails in 4 of 16 runs (8 seeds of both cases), and in none at 5ebbc003. Second bills rose from 12 to 18 in all, which may be chance. The cause is open [bug 1035](bugs/bug-1035-early-query-is-billed-twice.md), which has a new expected failure |
| `races/test_freshness.py`, only some steps are kept | A reply had no limit if a hop took over 12 ms meanwhile. That was 1 to 3% of them | Steps of 4 and 20 ms have the old limit of 0.1 s for every reply. **Steps of 40 ms are still weaker:** such a reply may be 0.12 s old, and one of the 200 is. Five other seeds have none, and six at 5ebbc003 have none |

### The regression behind the first

Commit 3aee1e69 lengthened the gap between departures in long steps. It also changed a divisor from 2 to 3, which shortened the gap where boundaries are 0.28 to 0.5 s apart. In this test it fell from 50 to 40 ms. So a second departure left just before the news of the boundary, and each node woke twice for it. The agents took 378 batches in 10 s, where they had taken 198. Counting the calls of the simulator's cost hooks in both builds showed this. [Four changes to the controller](bugs/bug-2906-flood-serves-fewer-than-fit.md) had been tried before, in vain.

The divisor is 2 again. The table gives a flood's answers over those of the load that fits.

| Build | Seed 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| 5ebbc003 | 1.01 | 0.53 | 1.10 | 0.81 |
| With 3 | 0.93 | 0.53 | 0.99 | 0.80 |
| With 2 | 1.36 | 0.68 | 1.32 | 1.05 |

Gaps of boundaries from 0.71 s on are the same with both divisors. The change was measured only in the simulator. The load that fits still adds more than it did on two seeds: 4.7 and 4.9%, against 3.6 and 4.2. We did not trace that.

## Tests that are as strict

A count compares the calls of a hook at 5ebbc003 and now. A plant is a bug that we put in, and saw the test catch.

| Test | Change | Verdict and evidence |
|---|---|---|
| `simulator/cores.py`, the cost of answering | It hooks `Voter.take_batches`, in place of `Presenter._answer` | As strict. At 5ebbc003 both fire equally often, and now the new one fires at every boundary that answers, 136 times in 5 s as before |
| `simulator/cores.py`, the cost of upkeep | None, but its caller is now in C | As strict. `Voter.count` fires 17,838 times in three tests of overruns, against 17,836 |
| `past/test_firm_monitors.py`, two tests | They hook `announce`, in place of `_announce` | As strict. 3,022 calls, against 3,034 |
| `races/test_short_way.py` | It spies on `walk`, in place of `end_plainly` | As strict. 45,857 calls, against 43,672, and it still demands a step that ends in both ways |
| `races/test_batches_of_writes.py`, `together` | `decide` has other arguments | As strict. 32 calls in both |
| `races/test_carry.py`, three tests, and `frontiers` in `test_delivery.py` | They reduce `Ballot.words` | As strict, by reading. The inputs and assertions are the same |
| `simulator/test_seeds.py`, four plants | They follow the new layout and arguments | As strict. The zeroed words are still the counts of applied commands and the hashes. All 12 plants are caught |
| `simulator/test_closed_form.py`, two undone rules | They patch the renamed methods | As strict. All six are caught |
| `races/test_expensive_commands.py`, a dead run's allowance | It waits up to 1 s more for the commands to apply, and compares with the log's head at the kill | The old set-up was wrong, since it assumed what it had not waited for. As strict: a plant that forgives no work is caught |
| `races/test_large_requests.py`, finding a cancellation | It empties the backlog, in place of a spy on a function that is gone | As strict. A planted scan of the backlog is caught |
| `console/test_saltmarsh.py`, a lost ack | It drops a command's ack, and never a subscription's | Stricter. A plant that sends the command again as another client is caught |
| `budget/test_sensor.py`, a wait in the library's code, with threads | Renamed | The same |
| The same with no threads, an expected failure | A passing test of a real page fault replaces it | Stricter for page faults: a plant that ignores them is caught. It skips where the file system keeps pages in memory. Another wait there still looks like a stop, and has no test now |
| `budget/test_sensor.py`, `read_steps` | An optional argument | The same |
| `bench/stage/episodes.py` | A request is booked to the last fault that began before it ended or became slow | As strict. In 1,500 random records, both versions count the same slow and failed queries. Where calm queries take 1 s or more, the new one often books fewer to no fault, since they were under way at one. No limit depends on that |
| `log/test_repeats.py`, a repeat while the step is stuck | The budget is a tenth | The old test was wrong: it needed two refusals before the stall was known. At 5ebbc003 it passes with a sleep of 1 s after the stop, and never ends with one of 3 s. The new one passes with 0, 1 and 3 s in both builds. As strict: each catches, in 5 runs of 5, a plant that makes repeats wait for the budget. That takes removing two guards, and neither test notices the gateway's first guard alone |
| `races/test_storms.py`, a pressing client while the step is stuck | The expected failure has a timeout of 0.9 s, in place of 1.5 | Its timing changed, but it asks for more. One of the two cases had begun to pass at 1.5 s, and the other had not, so bug 1522 is not fixed at 1.5 s either. The case that passes is unchanged |
| `simulator/test_slow_node.py`, a load that only just fits | 105 queries a second, in place of 100 | The workload changed, but it is heavier under the same limits. Only the check that the load adds over 4% became easier |
| `simulator/test_slow_parts.py`, a slow part is named | An expected failure's mark is gone | Stricter |
| `simulator/test_long_gaps.py`, `ask_without_a_node` | A helper was split | The same |
| `overload/test_overload.py`, refusals say why | It accepts a fourth wording | As strict together with `simulator/test_refusals.py`, which pins that wording to its cause |
| `frames/test_board.py`, `[new run]` | The gap is 1,024 batches, in place of 6 | The old case pinned a bug. A new test of 20 seeds checks small gaps |
| `tracks/test_interim_maps.py`, the oldest maps make way | A small store replaces a patched limit that is gone | As strict, by reading. The assertions are the same |
| `tracks/test_many_maps.py`, routine backups | The case of maps that are written over is gone, with the code that wrote over them | Acceptable. `past/test_shelves.py` covers stores of format 6, though with no running cluster |
| `tracks/test_many_maps.py`, maps that wait on the nodes | It reads the names from the shelves | The same |
| `tracks/test_waiting_maps.py`, any number of maps | It was an expected failure, and now passes with 1,100 maps | Stricter |
| `frames/test_memory_limit.py`, closing with no room | It was an expected failure. `close` is now given the disk | Stricter. It also overwrites the array |
| `past/test_late_results.py`, the roles alone store the maps | It was an expected failure. It has 2 s more for each role that starts | Stricter. It tries both orders and reads every map |
| `bmi/test_checkpoints.py`, a swapped array, and `races/test_status_of_a_hung_run.py` | The marks of expected failures are gone | Stricter |
| `launch/test_pruned_checkpoints.py` | A helper was split, and a mark's reason was reworded | The same |
| `bench/test_stage.py`, `bulk/test_pacing.py`, `launch/test_taking_over.py`, `model/test_memory_limits.py` | Each has one more check | Stricter |
| `test_known_issues.py` | Bug 1035 has left the list of those with no test | Stricter |
| `bench/test_turns.py`, `front/fake.py`, `overload/model.py`, `tree/test_step_batcher.py` | Stand-ins have new attributes | The same |
| `rank/commands/test_interrupts.py`, itself new | Its helpers take the exception to raise | The same, by reading. A swallowed `KeyboardInterrupt` still fails |
| `wire/test_resending.py` | A skip became a fixture | The same |
| `wire/protocols.json` | Protocol 10 has a new fingerprint | It is unreleased, and the others are untouched |

The other modified files only gained tests.

## Hooks in unchanged tests

Code in C can pass a Python hook by, and leave a test green with nothing to see. So we counted the calls of patched functions of the ranks in 95 cases, in both builds. None that fired before is silent now. C calls the sensor's `end` directly when it shows a step, so the spy in `races/test_diagnostics.py` sees 125 calls of 156. That test demands exact sums, so it would fail if it missed one that matters.
