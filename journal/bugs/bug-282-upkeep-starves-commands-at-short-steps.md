# Bug 282: at steps of 2 ms, upkeep leaves commands too little of the budget

State: partly fixed

Found by a model, tracing why the benchmark's own test failed now and then. Saltmarsh ran on two ranks with steps of 2 ms, under 60 queries and about 20 commands a second.

| Eight runs each, side by side | Upkeep charged | Ack p99 |
|---|---|---|
| Release 8e7a9b2 | 0.9 to 1.2% | Under 12 ms in five, and 0.8 to 2.9 s in three |
| When it was found | 2.6 to 4.0% | 87 ms in one, and 2.5 to 9.1 s in six. One run gave no result |

**Cause.** We logged each line that adds to upkeep, in both versions. Ballots and skipped boundaries were charged about the same, 0.9%, and binding nothing. The rest was the checks for stale arrays and for the last step, which the release didn't time.

| Change | Its gain, in the log of one run each |
|---|---|
| A boundary with a ballot stood for the ten skipped after it, though it samples arrays and they don't. The first skipped one is now timed | Those checks fell from 1.4% to 0.8 |
| Objects that nothing has renewed skip their trails | From 0.8% to 0.5 |
| A watch for swaps stayed busy until the array was next read, which in an unwatched run may be long | 120 µs a step for as long as that lasted: the first 186 steps here |

**Left.** Later runs, on another commit and with the machine slower, had the checks at 1.1% again, though a skipped boundary then made only three Python calls for them. We did not find why. Whole runs on four busy cores:

| | Upkeep, % | Ack p99, s |
|---|---|---|
| Release: 1 s of load; 12 s | 1.1; 1.0 | 0.005; 16 |
| Now | 2.4; 1.9 | 11; over 26 |

So users still see it. A lone command costs 1 to 1.8 ms in both versions, and a model that went through admission found no other cause there: the wait is just what upkeep leaves.
The first two boundaries also take 16 ms to search the solver's variables, which a short run still shows.

**A wrong guess.** A skipped boundary's fixed price, 9 µs here, was fitted when it covered the visit to each object, so we thought that this was now counted twice. Timing the calls in Saltmarsh showed the opposite.
Besides those checks and the reduction, they took 16 to 33 µs, with some for the timers. The checks took 5 to 16, and both varied twofold within one run. So the cost is real, the release's 1.1% was probably too low, and the price may still be.
It was left alone. What would help is fewer Python calls at such a boundary, since each is cold.

**Measured again.** With three objects and steps of 2 ms, an idle `publish` took 39 µs, against 5 in the release. That is 1.7% of the step, and it is the samples and counts that [bug 164](bug-164-short-steps-exceed-when-idle.md) describes, which says why they stay.
A boundary takes a sample for each millisecond of its step, and a cold one costs about 10 µs. Fewer would save most of that, but `close` would notice changes in fewer fields.

**With [bug 426](bug-426-standard-load-adds-over-five-percent.md)'s cuts,** upkeep was 1.5% in two runs of 8 s, beside 1.8 and 1.9 before and the release's 1.0 and 1.1, though more calls are charged. Acks were no quicker: their p99 was 22 s, against 17 and 23 before, and 5 and 10 in the release.
The release served 95 and 99% of the queries. Seven runs up to 495d725 served 39 to 100%, and ten from 8747d93 on 30 to 47%, with the same charges. The only change to admission between those is the reserve for newcomers, 8d3800e.
So this load overloads every version, and this one most. Frames and the agents' reports of them take 1.1 to 1.4% in all three, even while few queries are served. That is the next thing to try.

**The benchmark** had relied on one command applying within 50 ms, to set its turns. It now waits for that command before it fixes the start. One run in eight had failed, and then none of 21.
The test's assertions and load are as they were.

**Tests.** `tests/budget/test_upkeep.py` has one for each change, and each failed before. What is left is in `tests/budget/test_controller.py`, expected to fail.

**Only speed work can help.** Requests get what upkeep leaves of the 5%. To serve more, upkeep must cost less.

**Queries at such steps** lost most to a limit of four steps to a boundary, which [is gone](bug-941-more-load-gets-fewer-answers.md): in the simulator at 3 ms, 27% served became 100.
Commands still get only what upkeep leaves, or their floor. More would pass the 5%, so only cheaper upkeep can help.
