# The record check after the rules against losses

A checker that the rules' authors had not written records what clients send and get back while processes are killed, frozen and cut off, at the default budget. It compares that with a model of the solver.
[Fifteen runs](what-a-result-covers.md) before the last fixes were clean. These four are of commit 25341b0a, with the checker unchanged.

| Seed | Log | Acks | Checks | Result |
|---|---|---|---|---|
| 7701 | SQLite | 764 | 44,666 | Flagged, only in its resume with skips |
| 7702 | etcd | 1,205 | 66,118 | Clean |
| 7703 | SQLite, with bad disks and closings | 840 | 30,713 | Clean |
| 7704 | etcd, with bad disks | 1,438 | 101,856 | Clean |

Eight lies were planted in a copy of each record, and all were seen.

## What seed 7701 showed

Command 206 began a forcing, 218 ended it with a `set`, and 224 then cancelled it, which was `rejected`. The resume skipped 218. So the forcing was in force at 224, and the checker expected the `cancel` to apply.
It stayed `rejected`, as the log had it, and the forcing went on. The checker's model and the solver differed from that step on.

A small script of those three commands gives the same result at f1502234, so the rules did not cause it. The history is true to what ran: in a copy of the checker that lets a logged rejection stand, that record has no violation.
No second model has checked that copy.

It may still surprise somebody who asked for the forcing to end, and its `error` is no longer true.

## The rule that ended it

After a skip, the ranks try a rejection anew if it rested on what other entries had left in force: a `cancel` or a `forget` that found nothing, or a name that was taken. Like any changed outcome, it needs `revise`, and the attempt stops and names it otherwise.

| Option, weighed on paper | Verdict |
|---|---|
| Try every rejection anew | No. Somebody whose write a check has rejected sends a corrected one, and both would apply. The budget's refusals also depend on the machine's speed |
| Try it anew only if `revise` names it | No. A plain `skip` would still leave the forcing on in silence, and every attempt of an old branch would change its past |
| Go by the entry's format | No. A new branch of an older run would keep the fault |
| The log notes the lowest skip that was made in format 6, and rejections after it are tried anew | Chosen. Skips of earlier releases repeat as they ran |

The gateway's list of records also had to be read again when an outcome is revised, which happens later than the skip that causes it.
The six tests of `tests/races/test_rejections_after_skips.py` failed without the rule. Seed 7701 was not run again.

## The simulator's checker had to learn the rule

Seed 548 later failed with "refused yet applied". Commands 82 and 83 both cancelled one schedule, so 83 was `rejected`. A resume skipped 82 and allowed revisions, and 83 applied, as the rule says.
The checker still held that no rejection ever applies. The seed had passed until some change of timing gave it this shape; which change did so was not looked for.

`check_rejections` in `tests/simulator/forks.py` now allows that one case: a `cancel`, marked as revised, that follows a skipped `cancel` of the same schedule.
It also demands the converse, which nothing had checked there: a `cancel` may stay `rejected` only if its action had ended by then. With the rule taken out of the ranks, it reports "stale rejection".

## A closing's rejection stands

Seed 87 of the one-call programs found a rejected `cancel` of step 17 applied at step 18. `close()` had rejected it, a branch skipped the `cancel` before it, and started from the checkpoint of step 17.
An attempt passes a closing's rejection in that step's `apply`, or in the next if it starts from that step's checkpoint. So the result of trying it anew depended on the checkpoint.
With the action due at the next step, the branch ran it and kept the rejection, while its replay cancelled it: a gate ended at 5 in one and at 0 in the other.

| Option, weighed on paper | Verdict |
|---|---|
| Let the step move, and teach the checker | No. The replay would still differ |
| Apply it first at the next boundary, with its old step | No. The branch's own checkpoint would lack a command of its step |
| Refuse that checkpoint | No. A start from it is the cure that a closing's message names |
| Never try a closing's rejection anew | Chosen. It concerns only what arrives after the last `apply`, and the user can skip the schedule itself |

`check_rejections` at first called such a rejection stale, though no seed of the forks reached one. It now excuses one that follows a skipped `cancel` of the same schedule, and fails if one ever applies.

Seed 30 found a second fault. A branch skipped a duplicate `cancel` that had yet to apply, and the log took that for the end of the cancellation, though the first `cancel` stood.
It listed the action as scheduled, and refused the branch's own checkpoints. Only the first `cancel` of a schedule that has applied, or may yet, counts now.
