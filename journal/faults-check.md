# The independent check of the promises

`faults/` was written after the system ran end to end, by a model that had written none of it. The question was whether
a record of what clients sent and got, under faults, would ever contradict a promise.

## Choices

- **Cuts hold bytes and deliver them late.** Closing sockets would test only resets. Late delivery is what makes old
  copies of a command arrive after their retries. A separate fault drops what was held.
- **Commands are stopped at each stage by a one-way cut, then the gateway is killed.** A hook in the gateway would be
  more exact, but would test other code than is shipped. At the standard 4 commands a second most 0.3 s cuts would hold
  one command or none, so four more clients send 32 a second. In one campaign 1,797 commands were between send and ack
  when a fault began, 3,708 between ack and outcome, and 1,079 went into doubt.
- **A command is known by a random number in its arguments,** not by the client name and number that the log itself uses.
- **Values use the benchmark's oracle,** which shares no code with the views. Its replay does share the code that applies
  commands, so `inflow` is also predicted from what clients sent. A test plants ten violations and sees each caught.
- **The log is exported after each attempt.** A skip changes what a replay gives, so the final log can't vouch for
  earlier attempts. Replies that show a command whose step that export lacks, or the last step before closing, are
  checked only by their witness fields, if they have any: 3,849 of 299,521 in the same campaign.

## What it found

No whole reply had a wrong value in any run, and no command was repeated or reordered. These were found:

| Finding | How | Cause |
|---|---|---|
| The etcd log stayed dead for good | One storm at peak load, after three campaigns of about 1,000 faults had missed it | A joiner's disk counted before its promotion. The founder died, the learner's disk tied for furthest, and etcd panics when forced to start alone as a learner |
| A resume forked the log and lost 30 acked commands | Guessed from the code, then staged | Rank 0 reached a rolled-back lone gateway before any station did |
| After a resume, 55 replies lacked their client's confirmed command | Resumes during storms | A query admitted in one attempt was retried in the next with no second look at what its client had seen |
| `applied` was saved for a handler that had raised | Guessed from the code, then staged | The fate came only from the agents that could be heard |
| Waiting on an acked command gave `BadRequest` | Storms on a lone gateway | The gateway believed its old disk before the tree had reconnected |
| A large scatter whose upload was lost gave `BadRequest` | The same | The refusal was true, but blamed the request |
| A killed rank's shared memory stayed after a resume | Staged | A node left with no rank never heard of the new attempt |
| A station that could send but not receive was never left | Single faults: out for the whole 1.5 s cut | Its heartbeats still reached its agents |
| A gateway cut from the tree held queries over 1 s | Single faults | It waited out its grace though another gateway could answer |
| Light clients got `Overloaded` while a station was silent | Single faults: 52 in one | Queries waiting on the silent child kept the whole window |
| Confirmation had a p99 of 106 ms with three gateways, and 45 with one | The same record | A 100 ms sleep that a waiting client didn't end |

Each got a fix, and its seed or test was run again. With all of them, `python -m faults --seed 300` made 1,094 faults
in 7.5 minutes with no violation, over 298,323 replayed replies and 23,158 applied commands. The confirmation p99 was
not measured again on a machine quiet enough to tell.

Two more became stated limits: a resumed run that ends before it
has caught up, and commands that wait while shared memory is full. The second was seen on a real, filled tmpfs, where
the run went on to the replay's checksum.

`python -m faults storm --peak --seed 600 --lanes 1` still failed on the shared machine. With the dead log fixed, and 8
cores at a load average near 57, 2,000 queries a second was far past capacity: 15,331 of 181,000 were answered whole, all
rightly. Rank 0 then got no answer to its seal within 4 s, and 128 commands acked afterwards were reported as
`not_applied`. That keeps the promise, but the checker expects an end with no fault to apply everything, and it was left
so. Whether the gateways or the harness's proxy were the slow part is not known.

## The second check

After the last fixes, and a rewrite of admission, another model that had written none of the code repeated the check.

| Run | Commit | Result |
|---|---|---|
| The storm above, unchanged | 4297cdc | 142 faults, no violation; 94,627 of 97,939 queries whole. The load average was under 10, not 57, so this doesn't show that the rewrite cured it |
| The campaign, seed 165475 | 47425ab | 1,084 faults, no violation |
| 10,000 simulator seeds | 47425ab | **23 failed**, on a false refusal; see [simulator.md](simulator.md) |
| Two storms with `--shared-cores`, seed 700247 | 47425ab, with the fix for that | 282 faults, no violation. The budget refused 86% of the queries |

Reading the manual against the harness showed four promises that were cheap to check and weren't: a subscription's
updates, the commands that a gather or a partial reply claims to show, a refusal's time to retry, and any fault while
agents are held to the budget. All four held. What is still left out is listed in docs/guarantees.md.

### Peak load

The harness called 2,000 queries a second its peak. With no fault, for 15 s, its cluster served every query at 2,000,
4,000, 6,000 and 8,000 a second, with a p99 of 6, 7, 15 and 36 ms. No higher rate was tried; the proxy already took 89% of
a core at 6,000. So half of capacity is at least 4,000, and recovery was measured there. At 2,000, the minutes with three
gateway and three station kills had a p99 of 10 and 16 ms, and longest waits of 126 and 159 ms.

`targets --peak --rate 4000 --seed 712` ran twice, with no violation in either. The manual has the second run, on 16 cores.
The first had 8 cores, beside the campaign and the simulator, at a load average of 35. There, all three station freezes
and one gateway freeze led to refusals. So did a gateway kill, a station kill and two faults of the leader, but each of
those followed an agent's fault whose backlog had not drained. With that few cores, the 250 ms is not shown.

Two misses were found, and are stated rather than fixed:

- **A large array makes a frozen gateway hold up every command.** In four of six freezes, a scatter acked during the freeze
  applied only after the thaw, and so did every command behind it. An agent picks the gateway to fetch
  from by its node's name, and gives it 10 s. The earlier three freezes showed no such wait. A short first wait, as long
  as `silence_s`, should cure it, and is not tried.
- **Light clients are again refused while a child is silent,** now only at peak load, and are told that they ask too much.
  The likely cause is that a query keeps its place in the window for 0.1 s before it counts as stranded, so a gateway
  launches about 1,000 such queries a second, and a client whose oldest query has queued for 0.25 s is refused.

### Two tests that their authors changed

- **5fc16b1** let the overload test accept the port's refusal of a slow reader. That refusal is right, so the old test was
  too narrow. But the new one was weaker: with admission's refusals removed and the port made to refuse, it passed, with
  none of 231 refusals from admission. Since fc387e6 it needs 200 from admission, and fails on that planted bug.
- **5dda1b9** stopped requiring that witness fields alone judge every answer. The old test was wrong: an empty answer for
  a region that may hold no cell's centre can be judged only by a replay. The new one lets the witnesses skip a fifth, for
  any reason, but requires that the replay checks all. No answer goes unchecked.

## Wrong guesses

- The first two "wrong answers" were an empty maximum and an empty layout, both near an agent's fault. They were right:
  the boxes were 230 m and 222 m high, and cells were 250 m. The replay had agreed, and the witness check had assumed that
  every box holds a cell's centre. In a storm everything is near a fault.
- The checker demanded that an end with no fault leave nothing unapplied. On a starved machine a resumed run was ended
  at step 852 with saved steps up to 893, and 432 commands were rightly `not_applied`. The check now allows that one case.
- Killing all members at a random moment of a repair did not reproduce the dead log in 16 rounds. Holding back the
  promotion does so every time, and is the test.

## Not covered

Power loss, cuts between etcd's members, two disks lost at once, and MPI ranks under storms. Step time under faults is
compared only with the half second before each, on a shared machine. That would show a rank waiting for a failover, but
not a few percent.

## The third check

At 70d133b, which changed the budget's timing and the floor for refusing a greedy client, a model that had written none of
the code ran the campaign (seed 558212930, 1,086 faults) and 10,000 simulator seeds (57,997 faults) once each, and neither
found a violation. The harness doesn't fail on waits: a query failed or was partial or stale with a station that couldn't receive
and with a lone gateway killed after an apply, and a frozen gateway held a command for 1.6 s before it applied. Neither run
measures the 5% budget on real machines.

At ffee693, which charges an agent's time in full, a model that had written none of the code ran the campaign (seed
625373382, 1,087 faults in 21 trials) and 3,000 simulator seeds (17,370 faults) once each, and neither found a violation.
Neither run measures the 5% budget on real machines.

## The fourth check

At 91b6dca the budget, admission, the way into the log and gathers had all been rewritten. A model that had written none of
it found five things that the manual promised and the campaign never tried, and added them: storms of writes that the
turnstile refuses and the ranks batch, gathers' cells against the replay, a slow stream of lent pages, arrays of 4 MB,
and steps while all of steering is frozen. All held. Each run below was made once.

| Run | Result |
|---|---|
| The campaign, seed 26924 | 1,253 faults, 307,444 replayed replies, 28,288 commands applied and 34,196 refused as overloaded. **One violation** |
| 5,000 simulator seeds from 95500 | 28,691 faults. **Two failed**, 98189 and 99316 |
| `targets --seed 500`, on the default budget | No violation, but 36% of 400 queries a second were refused: none for 20 s on end, then half to three quarters |

**A gap named the region that its node had held 10 s earlier** (`paused --seed 26941`). The node had left one station at
the start, and then froze under the other. Once that one dropped it, both listed it as lost, and the tie went to the older
record. 686 replies named 0 to 8,062 by 0 to 6,000 m, while the replay has the node across the whole domain. Their node
and ranks were right.

In both simulator seeds a slow node had started shedding among three light clients. The first query after healing was then
refused in the client's own process, since it came before the last refusal's time to retry.

## The fifth check

At 2717ecf, after fixes for those three findings, a model that had written none of the product ran each of these once.
None found a violation.

| Run | Result |
|---|---|
| The campaign, seed 987578 | 1,245 faults, 311,625 replayed replies, 31,270 commands applied |
| `paused --seed 26941` | The node again left one station and froze under the other. All 875 gaps named one region, and it held the masked samples |
| 5,000 simulator seeds from 95500, and 3,000 from 471080 | 45,817 faults. Seeds 98189 and 99316 pass |
| `storm storm-lone --shared-cores`, seed 20230 | 283 faults. 95% of queries were refused, on cores shared with the simulator |
| `targets --seed 500` | Nothing refused. The price of queries stayed at 0.1, and the run was charged 2 to 4.4%. One run can't show that the refusals are cured |
| `targets --seed 712` and `minutes --seed 711`, at peak with the budget lifted | See [the recovery times](#recovery-times) |

A first start was abandoned after 35 s, since it had begun on the code before the fixes. Its `paused` trial named an old
region again, so that seed does reproduce the bug.

Two misses are new, and their causes are not known: replies up to 154 ms old, in bursts, and 744 queries that gave up on a
frozen agent together, 0.8 s after it froze. Arrays behind a frozen gateway now applied within 0.9 s, and a frozen station
refused nothing. The figures for a cluster that is short of cores were not measured again.

**307f9d3** made `bench/promises.py` match a write by its box as well as its mark. Planted faults show it as strict as
before for a command that is logged twice, lost or reordered, and stricter for an acked one with the wrong box. It was
weaker where an entry with the wrong box was a second copy, or belonged to a refused command. The checking model's own
change mends that, with tests: an entry is left out only if it has the box of another command with the same mark.

## The sixth check

At ddc37fa, a model that had written none of the code ran each of these once. None
found a violation.

| Run | Result |
|---|---|
| The campaign, seed 479495 | 1,242 faults; 310,097 replayed replies; 33,131 commands applied, 43,633 refused, and 1,137 in doubt and settled |
| 5,000 simulator seeds from 95500, and 2,000 from 24420000 | 40,262 faults |

With a station that could not send, at least one query was stale, partial or refused. That was not traced.

## The seventh check

At 8694dc7, after the last change to the source, a model that had written none of the code ran each of these once. None
found a violation. Neither measures the fourth promise.

| Run | Result |
|---|---|
| The campaign, seed 342993 | 1,249 faults; 308,538 replayed replies, and 2,397 that no log can vouch for; 32,835 commands applied, 35,413 refused, 1,224 in doubt and settled, and 89 reported as not applied |
| 3,000 simulator seeds from 512308967 | 17,497 faults |

It also read the README and the performance page against this journal, and found eleven claims that were too kind or had no
source. One gave overruns as one case in six, by counting the standard load among the overloads.

## The eighth check

At 28703b6, after admission was rewritten and agents began to allocate reserves, a model that had written none of the code
ran each of these once. No answer was wrong, and no command was lost, repeated or reordered. None measures the 5%.

| Run | Result |
|---|---|
| The campaign, seed 286858 | 1,255 faults, no violation; 314,291 replayed replies; 33,620 commands applied |
| 3,000 simulator seeds from 531687000, then 7,000 from 531690000 | 58,308 faults. **One failed**, 531695985 |
| `targets`, seed 446894, beside the simulator | No violation. Of 39,216 queries one was stale, and none refused or partial |
| `targets`, seed 472686, and `minutes`, seed 837975, at peak | No violation. **Two targets missed**; see [the recovery times](#recovery-times) |
| Two storms with patches of 64 cells a side and `work` at 1, seeds 90417 and 90418 | 85 faults, no violation; 72 whole gathers. 11 and 41% of queries were refused, and 5% stale, on 10 cores |

The campaign's buffers are under 300 KB, and reserves begin above 1 MiB, so the last row was added. Its slow streams never
finished. The simulator has no bulk data, so nothing else meets reserves with faults.

**Seed 531695985 applied no command for 12 s.** Its solver has no reduction, its communicator blocks, and its 0.3 s steps are
uneven, so votes grew towards 65 steps. Each vote applied only what the saved credit paid for: 26, 34, 45, 60 and 80
commands. Left to run, all 269 applied and the checks held. The seed fails at e931819 too, and is not fixed.

| Peak `targets`, seed 472686 | e931819 | 28703b6 |
|---|---|---|
| Refused, all after a killed agent's return | 2,504, after one kill | 3,512, after two |
| Partial; stale | 574; 48 | 0; 11 |
| Longest wait from an agent's return to the next fault, in six faults | 0.4 to 0.8 s | 0.5 to 1.2 s |
| Longest wait after a station's kill; its freeze | 98; 842 ms | 724; 1,138 ms |
| Mean step | 10.0 ms | 12.9 ms |

The backlog drained more slowly, and ran into the next fault. One pair can't show that the code is the cause: steps were
slower too, and [refusals vary](freshness.md) from 0 to over 10,000 between runs.

**1fc47db** made the reserves' test wait for step 50, and changed no assertion. Both versions fail if reserves are never
filled, or if the pin doesn't wait for a fill that starts 1 s late. If the pin doesn't wait for a fill at its usual speed,
the old one failed in 3 runs of 7 and the new one in none. Those three may be the start-up race that the change removes.
Either way the test doesn't show that a gather waits.

## The ninth check

At 954f904, after accounts began to save for four periods, a model that had written none of the code ran each of these
once. None found a violation. None measures the 5%, and the recovery times were not measured again.

| Run | Result |
|---|---|
| The campaign, seed 652376, on 10 cores | 1,249 faults; 315,009 replayed replies, and 1,695 that no log can vouch for; 30,816 commands applied |
| 7,000 simulator seeds from 531690000, and 2,000 fresh ones from 615986284 | 52,413 faults |

The campaign refused 9,889 queries, against 923 in the eighth check, which had 16 cores. Of those, 7,295 were in `storm`
with seed 652378, which ran while the simulator filled the other cores. The cause was not traced. In `singly-tree`, 26 of
38,417 replies were stale, and the oldest was 127 ms old.

**Seed 531695985 passes because its backlog drains in fewer votes.** Votes end at the same steps before and after the
change, and the backlog is 269 commands in both.

| | 09036bb | 954f904 |
|---|---|---|
| Commands in each batch | 26, 34, 45, 60, 80, 24 | 23, 10, 54, 73, 109 |
| The most that the account could hold | 25 ms throughout | 34 ms, growing to 98 |
| The last one applied | At vote 14, 50 s after healing | At vote 8, 5.9 s after healing |

**Votes are as far apart as before.** The trial now ends before they have grown. Left to run for two more minutes, it had
votes 65 steps apart. A command sent just after one then waited 15 s, three times out of three, and a burst of 269 took two
votes, or 30 s. That is beyond the simulator's 12 s, so a seed that runs long enough can still fail with nothing lost.

**A test now shows that a gather waits for reserves.** It joins the gateway's `pin` to a real `Holds` and `Reserves`, and
holds the allocation back with an event. It passed 20 runs of 20 on two cores. It failed 3 of 3 with each of these planted:
the node doesn't wait, the gateway doesn't ask again, and the node keeps its pin while it waits.

## The tenth check

At cc135d1, after the accounts' floor went back to half the aim, a model that had written none of the code ran each of these
once. None found a violation. None measures the 5%, and the table of recovery times was not measured again.

| Run | Result |
|---|---|
| The campaign, seed 472234, on 24 cores | 1,242 faults; 314,208 replayed replies, and 720 that no log can vouch for; 29,914 commands applied |
| 2,000 fresh simulator seeds from 806295301 | 11,406 faults |
| Simulator seed 531695985 | Passed |

Of 322,008 queries, 1,690 were refused as overloaded, 3,058 were unavailable and 2,181 were incomplete. During six single
faults, some query was stale or got no whole answer: a station cut, killed or mute, the leader's disk full, and another log
member restarted or rolled back. A deaf station held queries for 2.0 s, a cut one held commands for 2.8 s, and a gateway cut
from the log held acks for 1.5 s. The test suite shared the cores meanwhile, but the cause was not traced.

**The test of even frames is as strict** with 1.3 ms frames as it was with 0.8 ms and the lower floor. Its assertions are the
same, and so are its gaps: 72 to 73 ms on average, and 92 at most. Of 15 changes planted in the budget, the old version caught
11. The new one caught those and the floor's removal. Both pass if news ignores the reserve, if news has the same reserve as
other frames, or if frames skip the check for credit.

## The eleventh check

At e031a34, a model that had written none of the code ran each of these once. No answer was wrong, and no command was lost,
repeated or reordered. None measures the 5%. **The budget refused much of the standard load, and recovery targets were missed.**

| Run | Result |
|---|---|
| The campaign, seed 658656, on 16 cores beside the next two | 1,240 faults; 247,705 replayed replies, and 3,876 that no log can vouch for; 33,461 commands applied. 22% of queries were refused |
| 2,000 fresh simulator seeds from 728350393 | 11,684 faults |
| `experiments.lean_faults`, seeds 229589, 370643 and 611765 | 7 faults, each begun with both ranks lean; 12,951 replayed replies; 783 commands applied |
| `targets`, seed 379763, alone on 16 cores | 30 faults. Of 40,668 queries, 17,153 were refused and 380 stale |
| `targets` at peak, seed 161687, beside two other trials | 30 faults. Of 402,873 queries, 22,030 were refused, 36 stale and 3 partial |

The longest waits of answered queries were 2.7 s at 400 a second and 3.0 s at peak. Those of acks were 0.8 and 0.9 s, and
commands applied within 1.4 and 0.9 s. At 400 a second, queries were refused during 26 of the 30 faults.

**The refusals are older than this code.** They begin 10 to 30 s into a trial, and go on between faults. Steps took 15 to 16 ms,
against 9 to 13 in the earlier tables. All but the first of these trials had 7 or 8 cores, beside others. The cause was not traced.

| `targets` at 400 a second | Queries refused |
|---|---|
| e031a34 | 42 and 29% with seed 379763; 23% with 446894 |
| c5bbe94, before the aim was lowered | 36% with 379763; 29% with 446894 |
| e031a34 with the old aim of 72% | 0 and 2% with 379763 |

**Lean gathers held.** Two nodes had about 290 MB of the witness field each, and steps of 0.7 or 1.3 s. Streams were whole through
two gateway kills, two station kills and two freezes of an agent for 3 s. A freeze of 16 s gave `Incomplete`, naming the node.
Every chunk came from its step. Queries beside them waited up to 3.3 s.

**The script for a station that forgets a new gateway is stricter** than the seeds that it replaced. It caught the planted bug
under each of 40 timings, and passed all 40 without it. The batch of seeds still runs, but is no longer shown to catch that bug.

**A newcomer can be refused for a runaway's debt.** `Admission` learns what the refused have had only from refusals on arrival,
and not from cutting the queue. In the tests' model, a burst of 400 had 381 cut, and with a debt of 0.5 s a new caller's one
query was refused. After one more query from the runaway it was let in. That breaks no promise, and is not fixed. It may be why
`test_refusals_say_why_and_when_to_retry_and_service_comes_back` once failed, but 56 repeats on two crowded cores all passed.

Not covered with real processes: lean gathers with several ranks a node, derived fields or two at once; the limit on bytes over a
slow link; a handler that raises on a silent node; fates under MPI; and writes in 3-D or without Numba.

The author then ran `targets` with the budget lifted, on 16 cores each, and found no violation. At 400 a second, seed 379763 refused nothing.
At peak, seed 161687, alone, refused 12,024 of 403,609. We suspected the new limit on bytes in flight. But side by side with seed 472686, the
commit before it refused 3,433, and e031a34 none. So whether a peak trial refuses depends on the run; `docs/guarantees.md` has both.

## The twelfth check

At 50fb2e1, a model that had written none of the code ran each of these once. No answer was wrong, and no command was lost,
repeated or reordered. None measures the 5%. **A target was missed at peak, and a crowd beside a runaway now waits 2 s.**

| Run | Result |
|---|---|
| The campaign, seed 381255, on 24 cores beside the next | 1,246 faults; 283,683 replayed replies, and 1,975 that no log can vouch for; 41,353 commands applied. 13% of queries were refused |
| 2,000 fresh simulator seeds from 923789750 | 11,543 faults |
| `targets --budget 1`, seed 373476, on 16 cores of its own | 30 faults. Of 41,451 queries none was refused, and 2 were stale |
| `targets` with the default budget, seed 502321, meanwhile on the other 16 | 30 faults. Of 41,173 queries none was refused or stale, and one was partial |
| `targets --budget 1 --peak --rate 4000`, seed 384723, alone on 16 cores | 30 faults. Of 408,138 queries, 1,658 were refused and 89 stale |

The worst of three with the budget lifted, in milliseconds, at 400 a second / at 4,000. A dagger means that queries were refused; the
figure is then for those that were answered. Steps took 15 to 16 ms.

| Fault | Query | Ack | Applied |
|---|---|---|---|
| Gateway killed | 24 / 108 | 28 / 70 | 59 / 113 |
| Gateway frozen | 658 / 1,095† | 661 / 777 | 687 / 813 |
| Station killed | 68 / 76 | 71 / 33 | 98 / 74 |
| Station frozen | 779 / 896 | 23 / 139 | 719 / 840 |
| The log's leader killed | 26 / 38 | 528 / 652 | 590 / 707 |
| The log's leader frozen | 25 / 219 | 776 / 633 | 814 / 750 |
| Another log member killed or frozen | 40 / 772† | 174 / 226 | 204 / 268 |
| Agent killed or frozen, counted from its return | 172 / 1,771† | 87 / 250 | 173 / 394 |

At peak, 756 refusals came around one agent's kill, 31 in the gateway's freeze that followed it, and 871 during one kill of a
log member. The stale replies came after one gateway's return. The causes were not traced. With the default budget, a station's kill
held queries for up to 546 ms, against a target of 250.

**What the checks see of the changes since 8367375.** Bugs were planted in copies of the source, and each met 100 simulator seeds, but for the last.

| Planted | Caught by |
|---|---|
| A rank adds a ballot to a short reduction on its own | The simulator |
| A receipt has the wrong step; receipts are taken from only some ranks | The simulator, both |
| An open Want skips an entry | The simulator |
| Clients never go back to their first gateway | Only `test_spreading.py`. The checker asks for order across moves, and not for the move |
| The first query after a calm doesn't wait | Only `test_waking.py`. No trial has a calm of a minute, and staleness is no violation |
| Saltmarsh notes no changed patch | `test_steered.py`. Three of the campaign's logs still replayed to their checksums |

So the campaign says nothing of the last: its writes don't show in the time step, and its replay measures as the run does. Those three
logs also gave their checksums when every patch was measured. No fault trial checks who is refused.

**Modest callers' queue is bounded, but one runaway turns a crowd's flood into long waits.** Beside a runaway, each of many clients counts as
modest, and since 526f064 may wait 2 s. If together they ask too much, the queue stays that long, and about as many are refused as before.
These are from `python -m experiments.modest_crowds`, the worst of three seeds, with 400 clients.

| Median wait, s | With no runaway | Beside one, at f2ce9dc | At 50fb2e1 |
|---|---|---|---|
| Own cores, 1.3 or 3 times the capacity | 0.03 | 0.20 | 1.99 |
| Shared cores, 1.3 times | 0.07 | 0.19 | 0.72 |
| Shared cores, 3 times | 0.12 | 0.24 | 1.59 |

With 40 clients the median is unchanged, but the first waits reach 2.4 s, against 0.7. Within the capacity the change does what it
was meant to: refusals of the crowd fell from 0.5% to none. A debt adds its own length to the wait, and nothing to the queue. With queries of
0.1 ms the queue fills to `QUEUED_MAX`, and waits were still 0.8 s five seconds after the runaway stopped; before, they fell to 0.03 s within
one. Both new tests fail at f2ce9dc, and neither has a crowd that floods. This breaks no promise. eee1c49 fixed most of it:
once a modest caller is refused, the modest may wait only 0.2 s (0.4 s on shared cores), until none has been refused for 2 s.

**Repeated at eee1c49, once each, with no violation.** The campaign, seed 304706, on 20 cores, made 1,248 faults in 26 trials. It replayed
307,616 replies, no log can vouch for 2,912, and 39,427 commands were applied. 2% of queries were refused as overloaded. Beside it, 2,000 fresh
simulator seeds from 634839402 made 11,462 faults. Its one timed freeze of a station missed the target: nothing was refused, but a reply was
stale, and queries still waiting from an agent's cut a second earlier took 2.2 s in all. The cause was not traced.

The three medians beside a runaway are now 0.20, 0.72 and 0.24 s. **Shared cores at 1.3 times are no better**, and take 1.07 s with 4,000
clients: the wait stays under 2 s, so the short limit never starts. The first waits on own cores still reach 1.7 s. With queries of 0.1 ms,
waits are back at 0.03 s a second after the runaway stops.

**The short limit can outlast the flood**, since its own refusals renew it. In the same model, beside a runaway, 200 modest callers each ask
at the same moment once a second, which is 40% of the capacity, and none is refused. After one burst of 1,200 queries, 114 of the 200 were
still being refused 13 s later. At 50fb2e1 none was. That burst also lost 891 queries that had been let in. This is not fixed.

**Repeated at f3b856a, once each, with no violation.** The campaign, seed 616902, on 20 cores, made 1,242 faults in 26 trials. It replayed
277,863 replies, no log can vouch for 1,304, and 34,749 commands were applied. 11% of queries were refused as overloaded; the cause was not traced.
Beside it, 2,000 fresh simulator seeds from 706544578 made 11,655 faults. **A runaway that overflows the queue now starts the short limit itself:**
in the model, on own cores, one query past `QUEUED_MAX` cost 52 of 200 modest callers their places, against none at a0ce562. This is not fixed.

**Repeated at 2417245, which undid eee1c49 and f3b856a, once each, with no violation.** The campaign, seed 781998544, on 20 cores, made 1,244 faults in 26 trials. It replayed 293,906 replies, no log can vouch for 1,626, and 39,185 commands were applied.
10% of queries were refused as overloaded and 1% were unavailable; in 21 timed faults a query went unserved (`inf`). The causes were not traced. Beside it, 2,000 fresh simulator seeds from 442826052 made 11,563 faults.

## The thirteenth check

At ab4f01d, a model that had written none of the code ran each of these once. No answer was wrong, and no command was lost,
repeated or reordered. None measures the 5%. Since 700f844 no checker has changed, and no fault test has been weakened.

| Run | Result |
|---|---|
| The campaign, seed 65361, on 20 cores beside other runs | 1,249 faults in 26 trials; 287,899 replayed replies, and 1,154 that no log can vouch for; 46,602 commands applied. 10% of queries were refused as overloaded, and 1.3% were unavailable. 25,952 commands were refused as overloaded |
| 2,000 fresh simulator seeds from 615003922 | 11,528 faults |
| `targets` with the default budget, seed 695221, on 16 cores | 30 faults. None of 40,988 queries was refused |
| `rush rush-resumes --shared-cores`, seed 429708 | 50 faults; 8,758 commands applied. 91% of queries were refused |

The longest waits in milliseconds, as the worst of three in `targets` / the campaign's one. A dagger means that queries were refused;
the figure is then for the others. "Down" is a kill that lasts.

| Fault | Query | Ack | Applied |
|---|---|---|---|
| Gateway down | 165 / **412**† | 23 / 22 | 71 / 291 |
| Gateway frozen | 619 / 629 | 308 / 261 | 325 / 805 |
| Station down | 190 / 134 | 15 / 29 | 48 / 889 |
| Station frozen | 797 / **1,784**† | 26 / 24 | 701 / 768 |
| The log's leader down | 85 / 191 | 696 / 487 | 760 / 689 |
| The log's leader frozen | 368 / 68 | 630 / 540 | 688 / 642 |
| Another log member down or frozen | 514 / 242 | 167 / 38 | 199 / 67 |
| Agent down or frozen, counted from its return | 1,517 / 1,696† | 64 / 31 | 180 / 706 |

**`targets` met every target, and the campaign did not.** In 8 of its 69 timed faults some query went unserved: 726 were refused as overloaded,
and 12 were stale. A station's kill held queries for 485 ms. Commands took 1.1 to 1.3 s to apply in four faults, and 2.6 s after a lone gateway's rollback.

**What changed since 700f844.** The further runs used throwaway patches of the harnesses.

| Change | Did the campaign reach it? | Further runs |
|---|---|---|
| Frames leave out unread fields | Half. Sampled frames lacked `bed` in 14 of 24 trials, but no client reads it | 500 simulator seeds from 824641411 with thrift forced and `WANTED_S` at 1 s met 1,536 misses, and **three failed**. 300 from 130995263 at 600 s met 624, and none failed. In three real storms, a first window or gather of a left-out `bed` took 0.07 to 0.9 s and matched the replay |
| Runs of stock writes | Only those that agents make. The simulator sends no such writes | The shared-core trials above. 400 seeds from 293153791 with a second mesh applied 17,240 writes with a spare core and 20,811 without. Every rank matched plain NumPy at every step |
| Clients leave a quiet gateway after 0.2 s | Yes: a frozen gateway held acks for only 261 ms | 400 seeds from 606897495 with gateways held up for 0.15 to 0.6 s made 554 early moves |

With all three together, 300 seeds from 717632565 passed.

**A field that is left out never returns if frames are further apart than `WANTED_S`.** In seeds 824641537, 824641800 and 824641839 the run
was not stuck. Its solver had no reduction, frames came 1.6 to 3.5 s apart, and each want expired before the next frame. The queries raised
`Unavailable`. All three pass at the real 600 s, so this needs a thrifty run that keeps under one step in ten minutes. It is not fixed.

**Not covered:** the 5%; peak load; left-out fields in point sets, in subscriptions or after a want expires on real processes; views that read
several left-out fields; and what [the guarantees](../docs/concepts/guarantees.md#checking-it-yourself) say that the harness lacks.

**Repeated at 213651b,** after periods were made to lengthen sooner. A model that had written none of the code ran the campaign and the
simulator once each, side by side, and neither found a violation. The campaign, seed 702636 on 20 cores, had 1,251 faults in 26 trials,
283,985 replayed replies, 1,977 that no log can vouch for, and 44,284 commands applied. 9.1% of queries were refused as overloaded, and 1.0%
were unavailable; 20,748 commands were refused as overloaded. 2,000 simulator seeds from 814619208 had 11,540 faults. **The campaign missed
recovery targets again, and more often:** in 15 of its 69 timed faults some query went unserved, with 3,028 refused and 13 stale. Commands
took 1.0 to 2.3 s to apply in six faults. One run of each commit can't show whether the change is the cause. The new rule reads only
accounts that ballots settle, so all ranks choose the same length. No test was weakened. `targets` was not repeated, and nothing here measures the 5%.

To see whether the longer periods caused that trial's refusals, `singly-log --seed 702636` was run twice at each commit, side by side on 6 cores each. At ab4f01d it
refused 9,666 and 3,199 queries, and afterwards none and 646. So they probably did not. None of the four found a violation.

## The fourteenth check

[The check before](faults-abacus.md#the-last-check) was at 0fd87c1. Since then entries had begun to ride in the ballot, small runs had lost their station, agents on shared
cores were woken by timers and could hand queries to the ranks, and large answers went in portions. A model that had written none of that read the changes and
extended the harness. It found no wrong value, and no command that was lost, repeated or reordered. Nothing here measures the 5%.

### What the harness didn't reach

Every trial had two stations, one rank a node, steps under 0.1 s and small answers. Now a lone gateway's seed chooses whether it has stations, and there are three new kinds of trial.

| Trials | What they have | Evidence that they reach it |
|---|---|---|
| `timers` | Two ranks a node, on two cores that the agent shares | A rank that never hands its timer to a restarted agent was planted, and caught. With the default budget, one Abacus storm had four hand-overs or returns, and one of Saltmarsh had none |
| `long-steps` | Abacus at 0.12 s, so that a ballot has all its room | Ranks took entries from the ballot 62 times in one storm |
| `portions` | 96 large windows a second, at 0.3 s steps in the boundary lane | 27 messages were cut in one storm. Cutting them one batch late gave 461 violations |

One `rush` trial had two log members rejoin by a snapshot. An agent that reads its timers and then does nothing was planted too. Only one of the harness's
settings caught it, since queries and declarations also wake an agent; `tests/frames/test_late_bell.py` fails on it at once.

### What it found

The first campaign with those trials, seed 769863 just after 39f62b5, made 1,942 faults in 55 trials, and three trials failed. Each fix has a test that failed before it.

| Seen | Cause | Fix |
|---|---|---|
| A valid `max` on a nested mesh got `BadRequest`, for asking for over four rounds | Agents failed one after another during the query. Each change of who is silent spoils the guess of the outline, which is the likely way that the rounds were used up | A stock view starts again (84eb330) |
| In a lasting overload, a query had neither an answer nor a refusal for 60 s, while about 100 others a second were served | Old queries that start again share one account, which must leave half of the savings, and there never were any. Only its head was checked for expiry, so others sat 3 s past their deadlines | They are put off for 1 s at most, and expire wherever they stand (814e320) |
| A paused node's gap named its rank, but no node or region | It was its station's only node. Gateways ignored the roster of a station with no ranks left | Such a roster is kept for its names (f68f590) |

The second came from code that 0fd87c1 already had. When its seed was run again, the query was answered, but the trial failed for two other reasons, both of which come from asking more than the budget pays for.
Replies were over 0.3 s apart, which the new check took for a deaf agent. And 4,540 commands of WebSocket clients, which never withdraw one, were still unsettled after 90 s, each refused as overloaded, out of turn or timed out.
The two trials that time an agent's hearing now lift the budget (103797f). **So a client that keeps pressing can get no command in for as long as others use up the budget.** That is a refusal and breaks no promise, and it is not fixed.

### The runs at 103797f

| Run | Faults | Replies checked | Commands | Violations |
|---|---|---|---|---|
| The campaign, seed 219581: 55 trials, four at a time on 10 cores | 1,932 | 628,751 | 46,949 applied, 6,181 with another outcome, and 61,991 refused | 0 |
| 2,000 simulator seeds from 95139737, in four runs | 11,600 | 91,680 | 154,007 acked | 0 |
| 800 more from 111946560 | 4,652 | 38,224 | 61,555 acked | 0 |
| `targets` with the budget lifted, seeds 638677 and 306212, on six cores each | 60 | 85,639 | 6,994 applied | 0 |
| `targets` with the default budget, seeds 472183 and 627964 | 60 | 85,974 | 6,989 applied | 0 |

Of the campaign's 705,000 queries, 2.5% were refused as overloaded, 5.6% were unavailable, 4.6% were partial and 1.4% were stale. 4,804 whole replies showed commands whose steps no log kept.
With the default budget, `targets` refused 88 of 3,105 and 23 of 3,149 commands of the clients that pipeline, against 8% before commands were no longer counted twice.

**Repeated in part at 4ea7c26,** after two changes to loans and to large parameters, with no violation. 17 trials from seed 351747 made 706 faults, with 163,187 replies checked and 14,917 commands
applied. 400 simulator seeds from 198241652 made 2,342 faults.

A gateway logs `ValueError: negative file descriptor` if an HTTP client's connection is reset just before its first request is admitted, since uvloop then refuses the keep-alive option. It is only noise, and is not fixed.
A first run of the 2,000 seeds, on two cores of a busy machine, had printed nothing when it was stopped after 900 s. The cause was not traced, and the same seeds then passed in 148 s on six.

### Tests that had been changed

| Change | As strict? |
|---|---|
| Storms cut from 25 faults to 12, and the lone gateway's dropped | No. Restored |
| Fault tests paced at 25 to 200 ms, so that a fault meets fewer steps and regrids | No. Unpaced again |
| 25 simulator seeds of each kind in place of 100 and 60, and 8 for schedules in place of 20 | No. Restored |
| A run that ends with steering frozen, or dead: two of the four cases | No. Restored |
| `test_carry.py` leaves out random bytes that seem to name an array | Yes. No log holds such bytes, and real commands with that name have gained a case |
| `test_costly.py` requires that the slow view runs once, and no longer that nothing is retried | Slightly narrower, and rightly: a stock query may start again. It still fails if frames aren't pinned, and its limit on freshness is unchanged |
| SQLite's thresholds for folding are a quarter | Yes. So are its pages |
| A pause is tested after three charges, not two | Yes. One charge is now a loan, and the assertion is the same |
| Gathers that hurt only a client share a run; planted bugs try a known seed first; agents' turns on cores are tested in `test_slack.py` | Yes |

The first four are restored in `make test`, where all passed. CI, which leaves out the tests marked `thorough`, keeps the short forms. None of those marked is the only test of a fault in steering.

## Recovery times

The table gives the longest wait of any request during a fault, in milliseconds. The targets are 1 s, and 2 s for commands while the log changes its leader.

| Fault | Query | Acknowledgement | Outcome |
|---|---|---|---|
| A gateway is killed | 71 | 79 | 147 |
| A gateway freezes | 654 | 328 | 436 |
| A station is killed | 137 | 102 | 142 |
| A station freezes | 898 | 137 | 902 |
| The log's leader is killed or freezes | 123 | 803 | 841 |
| Another log member is killed or freezes | 156 | 194 | 228 |
| An agent returns | 567 | 253 | 499 |

These figures are from four nodes and 17 ms steps on six cores of an AMD EPYC, under 400 queries and 36 commands a second.
Each is the worst from these two commands, which lift the budget:

```
python -m faults targets --clusters 1 --budget 1 --lane chosen --memory lent
python -m faults targets --clusters 1 --budget 1 --lane boundary --memory own
```

With the default budget, queries met their targets but commands did not. They piled up during a fault and waited up to 2.8 s, and 2% were refused.
