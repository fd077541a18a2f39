# Bug 1000: ballots grew to hundreds of steps while a series ran

State: fixed

A model found it, testing release cdf9a99a with three uneven ranks that never call `agree`. Batches grew from 13 to over 190 steps apart, outcomes took 30 s, replies stopped, and the status read 65%. One client alone did not show it.

**Cause.** Its load had a `follow`, for which the ranks met at every step. Those waits were booked as waits for ballots. So `Rhythm` lengthened the ballots at every period, up to 512 steps, which could not shorten them. The 65% was real, and is [bug 1001](bug-1001-a-series-makes-ranks-meet.md).

**Fix.** Waits to compare model times are charged, but don't count towards a ballot's length. It costs nothing.

**Test.** `test_meetings_for_a_series_are_shown_and_do_not_lengthen_the_ballots` in `tests/simulator/test_meetings.py`.
