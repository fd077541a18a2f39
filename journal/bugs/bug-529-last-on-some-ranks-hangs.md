# Bug 529: passing `last` on only some ranks hung the job

State: fixed

Found by a model, testing as a user. The simulator showed the ranks in different collectives.

**Cause.** `apply(last=True)` began with a reduction that the other ranks never entered.

**Fix.** We had thought that only a reduction in every `apply` could close it. But a rank knows which reduction it would have entered next: a short vote, a ballot, or one
that doesn't block. So `last` and `close()` now begin with that very one, and two words in it say how each rank ends (`rank/parting.py`). All ranks get one `UsageError`.

The others may instead wait for the ending rank in the solver's own halo exchange, where nothing can raise. A timeout would also end a correct job whose rank 0 spends minutes
on its output, so the rank ends the job only on proof: after 20 s, its node's board shows that another rank went past that step. If every rank of its node passed `last`,
it has no proof. It then logs the likely cause and the cure, and waits. Such a solver stops on some nodes only, and would hang with no steering too.

**Tests.** `tests/races/test_endings.py`, and `tests/rank/boundary/test_parting.py` for the halo.
