# Bug 1432: a group whose handlers are slow on different ranks is taken for a stop

State: fixed

**The fix.** The sensor now [counts a period's collectives](../shared-meetings.md), and that is the bound. The test below passes. The rest of this page is about the earlier design.

A model found it, trying to extend the fix of [bug 1006](bug-1006-stops-make-commands-dear.md) to solvers with `agree`. That fix caused it, with [bug 940](bug-940-stock-writes-overrun-uneven-ranks.md)'s limit on what one period can lose.

**How.** Four even ranks never call `agree`. A user keeps sending a group of four handlers, each of which computes for 0.25 s on another rank.

| Added, and the status, % | cdf9a99a | Now | Without 1006's rule | With the attempt below |
|---|---|---|---|---|
| The simulator | 4.5, 4.8 | 16.6, 4.1 | 10.7, 4.8 | 4.5, 4.8 |
| Real processes, single runs on a busy machine | | 10.8 ± 7.4, 4.8 | | 3.8 ± 4.2, 4.3; 5.5 ± 5.6, 4.0 |

**Cause.** The ranks meet after each handler, so the group takes a second, of which no rank works for more than a quarter. The rest is waiting, and so long a wait is put down to a stopped rank.

**Tried.** Commit b25bf469 charged what every rank had spent on commands within one period, up to 256 times the busiest rank's work, since a group may have that many handlers.
Another model then stopped one of two ranks for 5 s during a lone handler of 0.1 s. All of that was charged, and everybody's commands were refused, to be tried again in 157 s. An ordinary fault is worse than this bug, so the commit was undone.

The bound should be the number of handlers that really ran in the period. The sensor doesn't know that number, and it was not built.

**Test.** `test_a_group_whose_handlers_are_slow_on_different_ranks_is_not_taken_for_a_stop`, in `tests/simulator/test_meetings.py`, is expected to fail.
