# Bug 1560: a closed branch lacks the step at which it stood

State: open

A model found it, following the manual with a solver of its own.

**How.** The solver has no handler for SIGTERM. A track has `keep_every=10`, and a branch runs with `until_step=30`. Inside the `with` block, `kept("peak", at_step=30)` gives that step's map.
After the block, `livesteer.open` on the branch's folder raises `Incomplete` for the same call, its records have a gap at step 30, and no track has a final map. Leaving the block says nothing of this. It showed in three runs of three. No answer was wrong.

**Cause.** Monitors take a paused step only once the run goes on, since a command may still change it. So gateways store no copy of a paused step. Leaving the block sends SIGTERM, and such a solver dies within the pause. Saltmarsh catches the signal, finishes the step and ends with `last=True`.

**Cure.** Save the maps inside the block. Or call `other.advance().wait()` before leaving it, which stored that step's map and row in two runs of two. A track with no `keep_every` still has no final map.

**Options.**

| Option | What stands in its way |
|---|---|
| Advance by one step before the signal | It logs a command that nobody sent, and a solver that catches the signal then goes two steps past the end. It gives no final map |
| Store the paused step's maps | Copies are versioned by step, so that copy would keep out the finished step's. It needs a version of its own, which mending after a resume must pass over |

**Test.** It has none yet.
