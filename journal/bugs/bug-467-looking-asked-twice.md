# Bug 467: if `looking` is asked after each of two `agree` calls, confirmed writes are lost

State: fixed

Found by a model, trying to break the day's fixes in the ranks.

**Cause.** A later true answer cancels an earlier false one, so an array that was left unbound is used. It is what is left of bug 438. Four runs of seven lost 19 to 26 of 40 writes.

**Fix.** One false answer holds until `apply`. The work stays due, so the next step's first answer is true.

**Test.** `tests/rank/bindings/test_ordinary_styles.py`, which was expected to fail.

**Cost.** Work that comes due between two such answers waits one step.
