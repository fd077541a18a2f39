# Bug 130: a slow stock view cut its node off

State: fixed

Found by two models, testing queries and the budget. A `max` of a costly derived field, or over very many nested patches, was never answered,
and other clients were told that no node could be reached.

**Cause.** Stock views ran on the agent's event loop, which then sent no beats. Its link was dropped, and the query asked again.

**Fix.** A query has a batch and one of four threads to itself if it is priced above 50 ms, or calls a derived field that has no price yet or on
many values at once. Prices are guesses, so the kernels also pause every millisecond. On the loop they give up after 0.1 s, and the gateway asks each
of the batch's queries again by itself. In a thread the pause lets the loop run, and ends work that nobody waits for or whose frame is gone.

That left one script failing: the node stayed in touch, but the slow query's whole cost was held against the savings while it ran, so probes were
refused as overloaded. Such a cost becomes a loan anyway, so only a quarter of the savings is now held.

**Tests.** `test_others_are_answered_while_a_builtin_view_takes_long` in `tests/views/test_heavy.py`, with and without a false price, and the last of `tests/grant/test_spending.py`.

**Cost.** A query that is unexpectedly slow wastes 0.1 s. A derived field's function may run in several threads at once. Choosing a gather's
patches by a polygon is still done on the loop.
