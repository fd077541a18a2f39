# Bug 332: a scheduler's SIGTERM to the whole job reached the solver twice

State: fixed

Found by a model, testing `livesteer run` inside a job. The launcher passed its own copy on, that cut the save short, and the status was 0.

**Cause.** A process can't see that another has had a signal, once it has been handled.

**Fix.** The launcher keeps an idle shell in a session of its own, which only a signal to every process of the job reaches. If that has had SIGTERM, nobody is told again, and all may take their time. Bugs 354 to 356 mended this fix.
Asking who sent the signal was rejected: a user's `kill` and a scheduler's look alike.

**Cost.** One more process, and SIGTERM is passed on 0.1 s later. A scheduler that takes longer than that to get round a job still causes two.

**Test.** `tests/found/test_run_inside_a_schedulers_job.py`, which its finder saw fail.
