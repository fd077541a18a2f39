# Bug 1629: a resume scanned all of its remaining commands at every step

State: fixed

A model resumed with 40,000 commands left. Idle steps of 21 ms took 36 to 41 ms, while the status said 2%.

**Cause.** To learn whether a cancellation was waiting, each boundary looked through every pending entry.

**Fix.** The ledger lists the indices of cancellations and firings as it takes them in.

**Test.** `test_a_rank_finds_a_cancellation_without_going_through_its_backlog` in `tests/races/test_large_requests.py`.

**Cost.** One search of each entry's bytes as it arrives.
