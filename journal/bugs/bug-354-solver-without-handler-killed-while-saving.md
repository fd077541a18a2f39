# Bug 354: as a whole job ended, a solver that had dropped its handler was killed while it saved

State: fixed

Found by a model, trying to break the fixes of bugs 332 and 346. Many handlers ignore or reset SIGTERM before they save. Behind a script, such a solver got SIGKILL after a second, and the status was 0.

**Cause.** The launcher waited only for those that handled the signal, and looked after they had had it.

**Fix.** It waits for all that outlive a scheduler's signal, and for all in the group of a `timeout` that has run out. That may also be one which the command became, as with `exec timeout`.

**Cost.** A helper that ignores SIGTERM for good then keeps `run` waiting, until the scheduler's SIGKILL or Ctrl-C twice.

**Tests.** Three cases in `tests/found/test_signals_that_others_pass_on.py` failed before, and pass now. On Slurm 22.05.8, such a solver saved after `scancel`.
