# Bug 135: a hung run's last kept step could not be read

State: fixed

Found by two models, testing queries and checking a record. `last_kept=True` gave `Incomplete` or `Unavailable` for good, from six causes.

Five had one root: three parties each guessed which frame would outlast a hang. A rank kept a lasting frame only if it shared arrays itself. An agent took any frame that named nothing in place
for one, and only if it saw it among the newest two, which a paused or restarted agent didn't. The gateway took the oldest of the agents' guesses. And with no reduction, a rank that ran ahead dropped
the frame that a ballot under way was about to prove.

**Fix.** The ballot decides. Each rank offers its newest frame if that names nothing in place, and its newest lasting one. The newest that all can offer is *safe*. Every rank keeps that, and whatever it has
offered in an unfinished ballot, and writes the serial in shared memory, where any agent can read it at any time. A hung rank is at most one ballot behind, so all ranks hold the greatest.
A gateway tries the newest frame, then the newest that all summaries call lasting, and then the safe one.

The sixth was that `edit` took a lent array that a function returns from all frames. `edit` now leaves the frames their copy.

**Tests.** `tests/races/test_hung_runs.py`, with shared, private and partly shared arrays, with and without a reduction, and after pauses and restarts. The six scripts pass.

**Cost.** Two more words in each reduction. With no reduction a rank holds one more frame while a ballot is under way. A rank with no shared array keeps the lasting frame if another has some.
