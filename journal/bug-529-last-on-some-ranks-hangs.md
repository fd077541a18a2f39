# Bug 529: passing `last` on only some ranks hangs the job

State: open

Found by a model, testing as a user. The simulator shows the ranks in different collectives.

**Cause.** `apply(last=True)` begins with a reduction that the other ranks never enter.

**Why it is open.** Most boundaries have no collective of their own, so the others can't be told there. The ranks that end could cast a ballot that says so, but the others' next
collective may be a short vote, a broadcast or the solver's own. A reduction in every `apply` would close it, at a cost to every step of every correct solver.

**Test.** One in `tests/races/test_endings.py` is expected to fail.
