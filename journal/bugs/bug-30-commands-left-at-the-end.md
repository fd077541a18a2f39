# Bug 30: acked commands were left at the end, and after a short resume the history still said `applied`

State: partly fixed

Found by a model, reading the project's own records, and shown by another testing commands. In one case the gateway was frozen at the close.
In the other a resumed run ended at step 70, before a command of step 100.

**Cause.** Without the log, closing applied nothing, though the nodes had the commands. And nothing told the log where an attempt had ended.

**Fix.** Without the log, the ranks take what any node has staged, compare hashes, and apply it. Closing tells the log its step, and later
commands are shown as `not_applied`, with the step at which a resume will apply them.

**Test.** `test_closing_gives_up_in_time_and_applies_what_has_reached_any_node`, in `tests/races/test_closing.py`, and
`test_the_history_of_a_resume_that_ends_before_it_has_caught_up_says_what_it_lacks`, in `tests/races/test_resumes.py`. Both failed before
the fix and pass with it.

**The finder's script still fails,** in its second half, because it wants step 100's command applied at step 70. That was decided against. A
job that gets SIGTERM while it catches up would move every later command, change the steps that clients were told, and spoil every later
checkpoint.

**A second fix.** I had thought that a command which has reached no node is out of closing's reach. But the default log is a file, usually in the run's folder. So rank 0 now reads a private
copy for 1 s at most ([now 3 s](bug-3002-closing-gives-a-slow-disk-one-second.md)), and applies the entries that a mark shows to be durable, unless another attempt has begun. `test_closing_applies_what_only_a_frozen_gateways_log_file_has`, in
`tests/rank/log/test_endings.py`, failed before and passes.

**A third fix.** Rank 0 reads etcd in the same way, back from the newest mark, for 3 s at most. That test's `etcd` case, with both gateways frozen, failed before and passes.

It takes large arrays from beside a SQLite log, or from a gateway's data folder inside the run's. `test_closing_takes_a_large_array_from_a_frozen_gateways_folder` failed before and passes.

**What is left.** The log or an array may be on a disk that rank 0 can't see. A frozen first member of etcd was feared too, but the client asks the others, as that test's `member` case shows. [Bug 436](bug-436-closing-misses-arrays-under-data.md) was the last gap that could be closed. If the log can't be reached
at all, no fix is possible: closing must end, and nothing near the ranks has the command. It is reported as `not_applied`, and a resume applies it.
`test_a_command_that_only_an_absent_gateway_knows_applies_at_the_end` shows that.

A model that did not write the fix confirmed that the second half of the finder's script rejects a right fix.

**A fault trial met the second case.** In `resumes-lone --seed 303119`, a resumed run was stopped at step 442. Its next command had been sent by a client that had seen step 461, and so waited for it.
The run said so, and 93 acked commands were `not_applied`. The check allows that for a run that hasn't caught up, but knows that only by saved steps, so it counts them as violations. It is unchanged.

**Since format 4,** [the end is an ordinary boundary](../the-last-boundary.md). What is left is a stated limit.

**Acking only once a node has the command was tried, and dropped.** Agents reported each staged entry at once, stations passed that on, and the gateway held its ack until then, unless the run was known to be dead or had ended.
On one node, an ack's median was 5.9 and 6.2 ms in two runs, against 5.4 and 4.5 without it. But 22 of 221 races then failed, each for want of an ack.
No command is acked while the tree is cut, the agents are away, shared memory is full or the staging area has no room. Yet it is in the log, so it applies later and can't be withdrawn.
In the case that was to be cured, the command is still left at the end, and its sender has only a doubt in place of `not_applied`.
