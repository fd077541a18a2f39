# Bug 1095: no resume can pass a closing whose checkpoint was never written

State: shown to be impossible

The manual admits it, and a model wrote down why. A solver passes no `last`, `close()` applies commands, and the job dies before it saves. A resume from an earlier checkpoint stops at that step.

Those commands ran after all the solver's work at step N, and clients were told so. An attempt that goes on gives the library control next in `apply(N + 1)`, when the solver has advanced. So it can only run them too early, in `apply(N)`, or too late.
Either gives another state than the one that was told. Format 3 [tried both](../closing-is-recorded.md), and its replays differed ([bug 31](bug-31-told-step-changes.md), cases a and b).

The refusal loses nothing, and names both cures: end an attempt at that step and save, or skip the commands. With `last=True` there is no closing.
The manual's own loop [used to pass none](../steps-and-checkpoints.md). It now does, and `LIVESTEER_CHECK=1` fails a solver that doesn't.

**Test.** `test_an_attempt_that_would_pass_a_closing_is_refused_and_each_cure_works`, in `tests/races/test_endings.py`. `tests/rank/boundary/test_manuals_loop.py` resumes the manual's loop past a command of its last step.
