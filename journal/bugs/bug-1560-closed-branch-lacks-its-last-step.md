# Bug 1560: a closed branch lacks the step at which it stood

State: fixed

A model found it, following the manual with a solver of its own.

**How.** The solver has no handler for SIGTERM. A track has `keep_every=10`, and a branch runs with `until_step=30`. Inside the `with` block, `kept("peak", at_step=30)` gives that step's map.
After the block, `livesteer.open` on the branch's folder raised `Incomplete` for the same call, its records had a gap at step 30, and no track had a final map. No answer was wrong.

**Cause.** Monitors take a paused step only once the run goes on, since a command may still change it. Leaving the block sends SIGTERM, and such a solver died within the pause. So did the BMI runner, whose handler exits.

**Fix.** While a rank stands, it holds back a SIGTERM that would kill it, and says so in its next vote. All ranks then make that step the last, publish it, close, and die of the signal. This holds for any pause.
The handler sets an alarm of 30 s, so that a rank which hangs still ends. If the BMI runner gets the signal within `end_step`, it makes its next step the last.

A solver's own handler is held back too, but only until the paused step has been published, so records and `keep_every` maps have that step. The run is not closed and no alarm is set, since the handler may only ask for a checkpoint.
If it then raises `SystemExit` on every rank, the ranks close before they leave, which gives the tracks their final maps. A second signal reaches the handler at once, for a rank that hangs.

| Rejected | Why |
|---|---|
| Advance by one step before the signal | It logs a command that nobody sent, and a solver that catches the signal then goes two steps past the end. It gives no final map |
| Store the paused step's maps | Copies are versioned by step, so that copy would keep out the finished step's. It gives no rows |
| Make the step the last for the solver's own handler too | Nothing tells beforehand a handler that exits from one that asks for a checkpoint. Closing the run would break the second kind, and the alarm could kill it while it saves |

A handler that calls C's `exit` or `os._exit` never returns, so the ranks can't close. They therefore leave their snapshots on the node before it runs. Once ranks have died, a gateway stores any whole snapshot of their last step, and the launcher waits for that. It costs one copy of each track at such a signal.

**Tests.** `tests/system/test_closed_branches.py`, and `test_a_closed_branch_keeps_the_step_at_which_it_stood` in `tests/bmi/test_command.py`.
