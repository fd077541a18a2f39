# The end of a run is an ordinary boundary

## The problem

`close()` was a second boundary at the last step. It applied the commands that were acked late, and kept a frame. Both came after
whatever the solver had done since `publish`, which the library can't see. Seven open bugs followed from that.

- **The frame** might hold a later state than its step's ([51](bugs/bug-51-close-labels-later-state.md), [216](bugs/bug-216-close-samples-too-little.md)). To guess whether it did, every
  boundary of every run sampled cells, tracked the solver's habits of binding, and now and then searched whole fields for a changing cell.
  That took 383 lines and about 3 µs a boundary, and a change to one cell outside the sample still got through.
- **The commands** fell where no call of a longer run falls ([31](bugs/bug-31-told-step-changes.md), [223](bugs/bug-223-closing-overtakes-the-solver.md), [224](bugs/bug-224-with-block-effects-come-late.md),
  [386](bugs/bug-386-old-closings-effects-in-a-replay.md)). [Closing is recorded](closing-is-recorded.md) proves that no other place suits every solver. Resumes and replays put them somewhere near, and warned.

That proof assumes that the library learns of the end only in `close()`. The solver nearly always knows before its last `apply`.

## The rule

`apply(step, time, last=True)` seals the log and applies all that it has acked. Those outcomes are ordinary ones, so any later attempt repeats them
in that step's `apply`, before the same work of the solver, and may go on. `publish` then keeps the step. Nothing is left for `close()` to decide.

A solver that doesn't pass `last` still has its acked commands applied by `close()`. It keeps no frame, and only another `close()` repeats those commands.
An attempt that goes past their step raises, and refuses checkpoints from then on.

## Options

| Question | Options | Choice |
|---|---|---|
| What does `close()` do without `last`? | Apply nothing, which would remove closings from new logs altogether. Or apply as before | Apply. Otherwise every released program would silently end without commands that had been acked |
| When is an attempt refused that can't pass a closing? | In `attach`, or in the first `apply` beyond that step | In `apply`, with a warning in `attach`. A job that dies between `close()` and its checkpoint has only earlier checkpoints. If `attach` refused those, the only cure would be `skip`, which loses acked commands. Now a job that ends at that step repeats the closing exactly, and writes the missing checkpoint. The cost is the work of one that ignores the warning |
| Must every closing stop an attempt? | All, or only those in which a command ran | Only those. A command that was rejected changed nothing, so it keeps its step and is passed |
| How does a job end on a `"stop"` effect, which `apply` itself returns? | Let that effect seal the log; allow a second `apply` at the step; or take one more step | One more step. Sealing would end the steering of a solver that finishes its output interval first. A second `apply` gives the solver two turns where a replay gives one, which is bug 223 again |
| What if `looking` was false at the last step? | Trust that the objects are up to date; raise; or keep the promise that this boundary won't use them | Keep the promise, and warn. [That was later refined](steps-and-checkpoints.md#looking-at-the-last-step). The likeliest upgrade adds `last` and leaves the binding before `close()`, and trusting it would show an old layout as the last step. Raising would end a job just before its final checkpoint |

## What we had not expected

- **With no last frame, queries hung.** A client that had seen a later step than the last kept one waited for its whole timeout, and a subscription ended in an error. That had been rare, and would now
  have been the end of every large run without `last`. The gateway answers `ended` at once, with the cure, and a subscription finishes.
- **`moved` and `early` could not be deleted.** Logs of formats 1 to 3 hold them, and a checkpoint from just before such a `close()` must still resume. They are now reached only through
  `Repeats.is_old_closing`. The log's state already had the index of the last closing, so it only stops counting at format 4.

With the released code and with this, a format 3 run that closed with two commands was resumed from three checkpoints and replayed to and past its end. All 15 results were equal.
[Generated programs](generated-programs.md) then found four mistakes in the new rule's first version.

## Limits that no rule closes

- **A run that ends while nothing is reachable** (bug 30). The end must not wait for ever, since a scheduler is about to kill the job. If no gateway answers, no node has the command and rank 0 can't read the log, nothing near the ranks knows it. It is `not_applied`, and a resume applies it.
- **A resume that ends before it has caught up** (bug 30) lacks the later commands. Applying them early would change steps that clients were told, and spoil every later checkpoint.
- **A dead attempt's last replies** (bug 31) may show a command at a step that was never saved, if the ranks and the gateway die together while the log can't be written. The only cure is to send no reply whenever the log is unwritable, and queries are promised to go on.
- **Closings in older logs** (bug 386) keep their meaning. Formats 1 and 2 don't say which commands `close()` applied, and two different runs can leave the same log.
