# The log states each fact, and what disagrees stops

**The problem.** A resumed attempt worked parts of its history out again, and guessed where it couldn't. Nine open bugs came from that, and three of them from earlier fixes.
Three more cases lost a confirmed command and exited with status 0:

| Case | What happened |
|---|---|
| A handler read a file that had since gone | A field that had become 7 stayed 0, and the log was rewritten from `applied` to `failed` |
| The job was resumed without `LIVESTEER_DIR` | The commands after the checkpoint were dropped, with no message |
| A parameter's unit was changed between attempts | 5 m3/s was repeated as 5 l/s |

## The rules, and the guess that each replaced

| The guess | The rule | Bugs |
|---|---|---|
| An outcome that differs must be a repair, unless its error's words show the library's refusal | It stops the attempt, unless `revise` names it | The first case |
| Two failures are alike if their words are, with the numbers removed | They are alike if `cause`, `part`, `undone`, `changed` and the ranks are | 71 |
| A resumed solver's first `delete` is a start-up's, unless later commands suggest a cycle | A resume declares a name before it deletes it | 310, 341, 495, 518, 520 |
| A command's age shows whether it was given before the resume | A resume logs the newest step that any node knows. A sender that saw further is refused | 452, 490 |
| An action's index is however far the log had been read | It is its schedule's | 497, 519 |
| A timed action may run in `publish` if the solver's bytecode shows nothing before it | Actions run only in `apply` | 525 |
| With no folder, the user wants no steering | A steered run's checkpoint needs its log, or `unsteered` | The second case |
| Units stay as they were | Entries and checkpoints state them | The third case |

`rank/doubts.py` and `model/failing.py` are gone. Words are read in one place, to give a failed group of format 3 its `part` and `undone`, since that format stored them nowhere else.

## Choices

**A skip doesn't imply `revise`.** A skip often changes later outcomes, and moves timed actions if the time step depends on the state. To accept those unasked would be convenient,
but one of them may be a confirmed command that is now rejected. So the attempt stops, and the message gives the range that accepts them all. The cost is a second start.
Only the `time` of later outcomes is still corrected unasked after a skip. Comparing times in other resumes was rejected: solvers that round differently on other numbers of ranks would never resume.

**A skip is saved when its attempt begins.** So it stays even if that attempt stops at a later command, and the message says so. To save it only once the attempt has caught up would need checkpoints and replies from a history that the log doesn't yet have. A replay tries a skip with no risk.

**Environment variables as well as arguments.** A solver that passes only `resume` would otherwise have no cure but a new build. They serve C and Fortran too.

**Ranks are compared only between attempts of one size.** At first a handler that had failed on some ranks had to fail on the same ones in any attempt, since what the others had finished depends on the layout.
The fault suite's Abacus has just such a handler, and resumes on other numbers of ranks. It showed the price: one client's bad argument, which only the owner of a patch rejects, would block every later resume on another number.
The outcome already says `failed`, so no confirmed command is at stake. Across sizes, only the cause, the part and the edited fields are compared.

**A checkpoint doesn't overrule the log.** It used to, on the ground that it was what the solver had. We weighed exempting one that carries its own unsaved revision. That needs the order of revisions, to save typing `revise` again after a crash in one particular second.

**A failing handler doesn't end the run.** The first proposal was to raise on all ranks if a handler had failed after an `edit`, or on only some. Then any client's mistyped argument could end a job of a thousand ranks.
Instead the ranks meet after each handler. If it has failed, they pool the fields that it edited, for the outcome. The reduction has the shape of `steering.agree`'s, so ranks that wait there get an error and the run goes on.
Only if the others haven't come in 60 s does the job end. That is wrong if they were merely slow, but nothing can tell the two apart, and the other mistake hangs a job until its allocation ends.

This costs a reduction for each handler. Under MPI a batch had one anyway, so only batches of several pay more. A communicator that `overlaps` had paid nothing.
We weighed making only the raising rank wait. But the others would then run reactions, whose collectives would pair with the handler's.

**The fence refuses, and doesn't hold.** To hold a command for a step of an attempt that is over holds up everybody's, since commands apply in order. A client is refused only while the new attempt is behind what it saw, and one query ends that.
The fence needs no decision in the log: a gateway that hasn't heard of the resume logs the step that the sender saw, which is safe.

**Taking back groups stays.** We weighed deleting it. Logs of format 3 need it to replay, and it makes a group with a failing handler all or nothing in the common case.

**One format for later kinds.** A record names each kind of entry when it first appears, and snapshots and checkpoints keep the set. A reader refuses one that it doesn't know. Decoding every body instead would slow the opening of a long log.

## What no rule closes

- **A handler's own variables.** `changed` lists edits, and can't see a list in a closure, or a file. Two runs of a handler that end alike may also have computed different values. Only the solver's own checksum can show that.
- **Bug 452, if every node and gateway forgets.** A step that no living process knows of can't be waited for. A Python client still states what it has seen.
- **Bugs 497 and 525 in logs of formats 1 to 3.** Those don't say where in its step an action ran. They replay as they did, so keep calling `apply` as that run did.
- **`steering.index` between commands** counts a skipped one as soon as it is passed, which is sooner in a replay. Replies and gateways share that count, and [an earlier try](bugs/bug-497-index-differs-after-a-skip.md) to change it broke them. Handlers, checks and reactions see the same index in every attempt.
- **Bug 309** needs a communicator that says it `overlaps` and doesn't. That is a false statement, which shows only as the hang.

## Wrong guesses

We expected the fence to be invisible to the simulator. Five of its seeded batches failed at once: after healing, each client sends a query and a command together, and the command still carried the old attempt's step.
That is the refusal as designed, so the trial now sends again after the query. It showed that ordinary scripts will meet it, and so it has its own class, `Resumed`.

**Tests.** `tests/races/test_history.py`, `test_fences.py` and `test_failing_again.py`. Two cases of `test_fences.py` fail if the resume logs no step. `tests/log/test_released.py` has a run that 8e48277 wrote.
