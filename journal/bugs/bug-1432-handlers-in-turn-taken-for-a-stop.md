# Bug 1432: a group whose handlers were slow on different ranks was taken for a stop

State: fixed

A model found it, trying to extend the fix of [bug 1006](bug-1006-stops-make-commands-dear.md) to solvers with `agree`. That fix caused it, with [bug 940](bug-940-stock-writes-overrun-uneven-ranks.md)'s limit on what one period can lose.

**How.** Four even ranks never call `agree`. A user keeps sending a group of four handlers, each of which computes for 0.25 s on another rank.

| Added, and the status, % | cdf9a99a | Before | Without 1006's rule | After |
|---|---|---|---|---|
| The simulator | 4.5, 4.8 | 16.6, 4.1 | 10.7, 4.8 | 4.5, 4.8 |
| Real processes, single runs on a busy machine | | 10.8 ± 7.4, 4.8 | | 3.8 ± 4.2, 4.3; 5.5 ± 5.6, 4.0 |

**Cause.** The ranks meet after each handler, so the group takes a second, of which no rank works for more than a quarter. The rest is waiting, and so long a wait was put down to a stopped rank.

**Fix.** What every rank has spent on commands within one period is lost for certain. It is charged, up to the busiest rank's work for each handler that a group may have. Ranks that are stopped in turn don't all wait in one period, so that is still excused.

**Cost.** One more number in a period's votes. A stop inside a command's reduction, which all ranks wait out, is charged again up to that limit. With `agree` [it is in full](bug-943-a-stop-is-charged-to-steering.md).

**Test.** `test_a_group_whose_handlers_are_slow_on_different_ranks_is_not_taken_for_a_stop`, in `tests/simulator/test_meetings.py`.
