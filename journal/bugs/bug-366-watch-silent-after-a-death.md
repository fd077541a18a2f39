# Bug 366: `watch` said nothing after a rank died

State: fixed

A model, testing the clients, saw it once. It repeated in four trials of four with small arrays: the output just stopped.

**Cause.** A dead run answers from its last kept step, so to a subscription it looks like a slow one. If the ranks were answering, the kept step is older than the last update, and `watch` ends with the cause.

**Fix.** `watch` asks for the status every 2 s, and says once on standard error that a rank has died and that it waits for a resume.

**A wrong guess.** I first meant to end the subscription. But outlasting a crash is meant, `tests/races/test_loops.py` checks it, and a script that logs a requeued job needs it.

**Test.** `tests/client/test_watching.py`, which failed before.
