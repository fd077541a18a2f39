# Bug 791: `tend` mistook one attempt for another, and waited for ever

State: fixed

Found by a model, testing release cdf9a99a. It took the last job's `ended` for a simulation that works. With no status at the start, it took its own attempt for the last job's, and missed its death.

**Cause.** It knew attempts only from the first status that it had.

**Fix.** An attempt is this start's if the folder shows that it began since, or if it is first seen stepping. `ended` protects only this start's ranks, for 60 s of a node's silence. Every long wait says what it is for.

**Test.** `test_an_attempt_is_known_for_the_present_starts_though_no_gateway_answered_before`, in `tests/launch/test_tending.py`, and `tests/launch/test_losses.py`.

**Cost.** None.
