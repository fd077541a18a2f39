# Bug 1523: if a solver passes no `last`, its last step can't be queried

State: shown to be impossible

A model found that the fault trials' checks had been eased for this, before release cdf9a99a, with no expected failure.

**How.** After the end, a client that has seen the last step, or a command that `close()` applied, gets `Ended`. With `last_kept` it gets an earlier step. The old checks gave 1,194 to 1,833 violations in each of three short trials, all of the first kind.

**Why it stays.** Such a solver tells the library of its end only in `close()`. Take two that make the same calls, of which one changes a cell between its last `publish` and `close()`. A frame that `close()` keeps is right for one, and wrong for the other.
Only a copy at every `publish` would serve both, which the budget can't pay for. Guessing by samples was built, and [gave wrong answers](../the-last-boundary.md). So the query is refused at once, with the cure.

The manual's own loop [used to pass no `last`](../steps-and-checkpoints.md). It now does, and `LIVESTEER_CHECK=1` fails a solver that doesn't.

**Test.** `test_its_replies_need_no_excuse_after_its_last_step`, in `tests/faults/test_abacus.py`, judges a real trial by the old checks, and is expected to fail. The checks themselves excuse nothing, and every solver of the campaign passes `last`. That test's file sets aside the errors that name the true last step and the cure, so that other violations of its trial can be seen.
The same trial with `last` needs no excuse, and `tests/rank/boundary/test_manuals_loop.py` reads the last step of the manual's loop.
