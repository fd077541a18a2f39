# Bug 1633: prompt refusals made a resume wait half a minute for a dead gateway

State: fixed

`test_every_whole_reply_is_exact_among_random_faults[1.0]` failed at 092aa7a5, in seed 2: no gateway reached the ranks 12 s after the last fault. It passed before and after that commit, since any change of a message's length shifts the simulator's times.

**Cause.** Rank 0 allowed half as much silence again after every failed try. A gateway that had just started refused it seven times, in 30 ms each, and was then killed quietly. The eighth try bore 34 s of silence. Release 0.3.0 has the same rule.

**Fix.** The allowance grows only from the time that a try has used.

**What failed, and what is left.** The first guess was that the new gateway was still watching the old attempt. That coroutine was the killed gateway's.

**Test.** `tests/rank/log/test_log_client.py`. With this fix alone, the seed passes at 092aa7a5.

**Cost.** None.
