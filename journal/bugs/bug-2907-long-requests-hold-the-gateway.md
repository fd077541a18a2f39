# Bug 2907: long groups, histories and lists of ids held a gateway's loop

State: fixed

A model found it by sending about 50 kinds of large request to a real run, through Python and HTTP, most of them at their stated limits. Another user asked for the list of objects every 5 ms, and the table has that user's longest wait. Each figure is of one run, on a busy machine.

| Request | Before, ms | Now | Cause, and fix |
|---|---|---|---|
| 10,000 entries of the history, over HTTP | 522 | 31 | All became JSON in one turn. The loop now has a turn after each 16 KiB |
| A group of 256 polygons | 230 | 38 | Each command takes 0.9 ms to check. A group of over 8 KiB is now checked ahead, a command in each turn. The results are used if the declarations and definitions are still the same |
| Values of 200,000 ids | 171 | 39 | `np.setdiff1d` hashes, which takes 25 times as long as sorting. It now sorts |
| A `query_all` of 64 polygons, with 2,000 vertices each | 143 | 88 | The planner let a user spend 60 ms at once, after 40 ms of decoding. That is now 30 |

A group was also checked whole before its size was, so one of 4 MiB took that long to be refused. It is now refused once its commands pass the limit.

**What held.** The longest of the other waits were 97 ms for `totals` of 2,000 polygons over HTTP, 79 for a `scatter` by 200,000 ids over HTTP, and 61 for a backup. That `scatter` is refused, since HTTP keeps ids among the small arguments.
The gateway grew by 117 MB at most, for a view of a kept map of 2 million samples. The others included windows of 2 million samples, 200,000 rows, contours, gathers, writes of 18 MB, a series of a million points, 900 schedules and 500 records.

**What is left.** A WebSocket's answer is still encoded in one turn, so a history of 10,000 entries holds the loop there. Agents' loops were timed only through a probe, which waited 161 ms beside 64 windows and 111 ms beside 200,000 ids. One node and one rank were used.

**Test.** `tests/races/test_large_requests.py` counts the turns for groups and histories. The other two changes have no test of their speed.

**Cost.** A command that follows a long group closely may reach the log first, and is then sent again.
