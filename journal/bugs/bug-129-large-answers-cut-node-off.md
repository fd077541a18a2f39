# Bug 129: a large `query_all` or list cut its node off, and filled the agent or rank

State: fixed

Found by two models, testing queries and clients. Nine windows in one `query_all`, or 200,000 rows from five ranks of a node, made
a message of over 64 MiB. The link was dropped and the query asked again, until its timeout. A watch-only token was enough.

**Causes.** Nothing added up a query's replies. A list's quota was worked out for a node, and applied by each rank. And an answer that was
too large was a broken link instead of an error.

**Fix.** There is a bound at each place where answers grow.
- A query whose plans add up to over 40 MiB is refused before any work. That is what a gateway lets one connection hold.
- A list's quota is so low that all ranks together stay within 16 MiB. Beyond it they send ladders, and a second round fetches just the rows.
- No plan knows the size of a simulation's own view. So the kernels, the agent that joins its ranks' answers, and the gateway that collects nodes' each turn
  too much into a final error for that question. The gateway first tries the view's `merge`.
- Large answers for which a link or a rank's outbox has no room count as missed, and are asked for again, from a frame if need be.

**Tests.** `tests/views/test_heavy.py` on real processes, and `tests/views/test_sizes.py`. The three scripts pass. Four windows of 1024 by 1024, and 64 own views of 23 MiB, took an agent to a peak of 147 MiB and its gateway to 82.

**Cost.** A `query_all` of 40 to 64 MiB used to be answered, and must now be split. A limit of 60 MiB was considered, but by my reckoning the agent's
copies of such an answer pass its 150 MB. Long lists on many ranks take a second round more often.
