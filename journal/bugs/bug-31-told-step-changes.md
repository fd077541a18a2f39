# Bug 31: the step that a client was told can change on a resume

State: partly fixed

Found by a model, reading the project's own records, and shown by another testing commands. There were three cases. (a) Closing's commands
move if the run resumes from before `close()`. (b) A schedule for the last step was then rejected, and listed for ever. (c) A dead attempt's
reply shows a command at a step that was never saved.

**Cause.** (a) and (c) are below. In (b) the moved schedule was checked again, a step too late.

**Fix.** (b) is fixed: a saved schedule is kept, and its action runs straight after it. In (a) the outcome now says `moved`. In (c) the next
attempt no longer applies the command before the step that the gateway knew when it logged it.

**Test.** `test_a_schedule_for_the_last_step_that_moves_still_runs`, in `tests/races/test_resumes.py`. It failed before the fix and passes
with it. The finder's scripts still fail for (a) and (c), as do two tests in that file that are marked so.

**Why (a) can't be fixed.** The checkpoint lacks the commands. The library next gets control in `apply`, after the solver has advanced, and
at `attach` no object exists. So either that checkpoint is refused, which is the only one left if a job is killed just after `close()`, or
closing applies nothing, or the commands move. [Applying a `set` as its parameters are declared](../closing-is-recorded.md#three-more-rules-tried-in-code) kept its step, but made replays differ.

**More of (c) is fixed.** A gateway could hold the receipts, and still let the next attempt fence them off, as when a full disk got room just then. It now saves them first, and waits up to 1 s for any that
the nodes have reported. `test_a_resume_begins_only_once_the_steps_that_the_gateway_has_heard_of_are_saved` gave step 21 for 28 before, and passes.

**Why the rest of (c) can't be.** In the finder's script the log can't be written, a reply shows the command, and then the ranks, agent and gateway all die. Nothing that survives knows the step, and a reply gives only
a bound on it. So the only cure is never to send that reply. Queries would then stop whenever the log can't be written, and they are promised to go on. The reply was true of its attempt, no outcome that a
client was told changes, and `reply.attempt` tells the two apart.

**Since format 4,** [the end is an ordinary boundary](../the-last-boundary.md). Cases (a) and (b) are closed: no command of a new log moves. Case (c) is a stated limit.

**Holding replies was tried, and dropped.** In the simulator, the gateway held each reply until the steps of all the commands in it were saved. While the log couldn't be written, none of ten queries was then answered, against all ten without it.
That is the only time at which the case can arise for more than a moment, and queries are promised to go on then. In plain use it would also put a sync of the log into every reply that follows a command.

**That proof overlooks the gateway's marks.** Holding a reply until the step is in the log or in those [closes the case, and queries go on](../saving-before-showing.md). It was built and not kept: with syncs of 20 ms, the slowest 1% of queries took 18 ms in place of 5.

**Nor do commands wait for a resume to catch up,** though one that is sent meanwhile changes steps that clients have seen. A run that blew up at step 1,000 would otherwise reach no new command before it blew up again.

## With a rank's death alone

[A check on real processes](../check-of-the-new-tree.md) saw five ranks of six apply a command as the sixth died, and the resume apply it a step later. Every agent and gateway lived.

**Cause.** A sum of receipts waits for every rank that can be heard. A dead rank's node can be heard, so the others' receipts stayed in the station.

**Rule.** Before an attempt begins, the gateway has stations pass on whatever they hold, asks every node again, and saves any receipt. A node writes a receipt before it shows the step, so no reply is ahead of that.
After `vouch_for_writes`, which has since been removed, a lone receipt gives the step but not the fate: a write to the dead rank's cells has `missed` by all the others. Its outcome is saved as `undecided`, which no client is told, and the next attempt revises it.
That is done only if the old attempt can't go on, since the resume may yet be refused.

**Test.** `tests/races/test_last_steps.py`. Ten of its twelve cases gave step 3 for 2 before.

## Other replies of a dead attempt

[An earlier check](../contracts-testing.md) compared every attempt's replies with the final history, and left two of a dead attempt unexplained. Its files are gone, so which of two causes it met can't be shown.
A reply's values follow from its step and index, so a sound one differs from the final history only if that has another index at that step.
A higher index is the case above. A lower one is a command that the dead attempt never had, which [doesn't wait](bug-409-commands-wait-for-an-undone-step.md) for the run to catch up.
The same check traced 11 replies to that, and the later one gives it for the commands of seeds 12, 15 and 33. The manual had not said so, and now does.
