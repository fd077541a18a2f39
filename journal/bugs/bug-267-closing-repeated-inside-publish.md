# Bug 267: closing's commands were repeated inside `publish`, which lost a confirmed write

State: fixed

Found by a model, trying to break the fix of bug 223, which had caused it. The last `apply` returned an effect such as "checkpoint", and closing then
applied a command with no declared effects. A resume from an earlier checkpoint lost that write, if the solver takes its field back after `apply`.
A replay read a parameter a step late.

**Cause.** Such commands waited for the end of `publish`, on the guess that the solver need not hear of them. But "applied" is an effect too, and
solvers read their parameters after `apply`.

**Fix.** That part of [bug 223](bug-223-closing-overtakes-the-solver.md)'s fix is undone. Where the run went on, closing's commands apply in `apply`, as in
8e7a9b2. One waits for `publish` only if it had run and no rank has its object yet, since it can't apply sooner.

**Cost.** Bug 223 is back for resumes, and for replays of runs that went on. Commands behind one that waits keep their order, so they wait too, and
can still be lost in this way. That needs an object declared after the last `apply`, and a command for it at closing. No test shows it; the attempt warns, and the history marks them `early`.

**Test.** The first two of `tests/rank/log/test_last_commands.py`. Their finder saw them fail, and they pass now.
