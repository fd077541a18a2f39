# Bug 355: a warning to a whole job reached the solver twice

State: fixed

Found by a model, looking for bug 332 in other signals.

**Cause.** That fix's idle process could only die, so it ignored all but SIGTERM.

**Fix.** It blocks every signal, and the launcher reads which are pending, then replaces it. It is in `launch/sentinel.py`.

**Cost.** A warning is passed on 0.1 s later.

**Test.** `test_each_warning_comes_once_whoever_it_was_sent_to` in `tests/found/test_signals_that_others_pass_on.py` failed before, and passes now. On Slurm 22.05.8, a warning came once by each of `scancel --full`, `--batch` and to a step.
