# Bug 376: forty callers' overload left nothing for a newcomer

State: fixed

Found by a model, in the fault trials. On a loaded machine, `timers --seed 519898` and `--seed 915996` said that an agent seemed deaf, since steps were seen 0.26 s apart.

**Causes.** The agent heard well. We logged the accounts, and each query of the client that does the timing.

| Cause | Fix |
|---|---|
| The crowd left savings only once it had had part of an even share, and most of it hadn't | [A reserve](../overload-reserve.md), which all leave who have been part of the overload for 2 s |
| A query that had queued and then lost its frame counted as old, and was put off for a second. Such replies took 1.4 to 2.7 s | Its age counts from when it left the queue |
| While the crowd repaid an overdraft, nobody was served, so growth was taken to say nothing, and waits went up to 2 s | An overload that is being cut goes on being cut. A new caller, or a user who has had little, waits for the next turns |
| Gathers went before all queries, and ate the savings that the crowd left | With over a quarter of the work, they go last |

| `timers`, 17 timings each, on four cores of a busy machine | Median; worst, s | Trial, s | Queries served |
|---|---|---|---|
| Seed 915996, before | 0.102; 0.245 | 180 | 14% |
| The same, after, twice | 0.136; 0.175 and 0.082; 0.140 | 85 and 69 | 18% and 18% |
| Seeds 4 and 519898, after | 0.076; 0.112 and 0.081; 0.093 | 59 and 59 | 25% and 21% |

The limit is about 0.26 s. The trial is unchanged. Our one run before the fix came near the limit, but passed.

**The share that is served** had been 51 to 55% before the [fixes to admission](bug-167-late-service-after-faults.md), and has not come back. In these runs queries earn 5 to 10 ms a second, and spend it all.
Upkeep, frames and commands have the rest. Gathers and the timing client take much of it, since each of their batches costs as much as ten queries. The older commit was not run again.

**The first fix** counted more callers in the even share, and its constant was [tuned to two tests](../review-third.md). Sixty callers that seldom ask still left nothing, and so did forty with other arrivals.

**Another check was tried for the trial,** since this one counts waits for credit. The age of the step in each reply leaves those out. But with a deaf agent planted it read 0.08 to 0.47 s, where the present check reads 0.38 to 0.72, so it is less strict.

**Tests.** In `tests/overload/test_admission.py`, the four cases that were expected to fail now pass. The tests from `famine` on are new, and each fails without its rule.

**Cost.** In a lasting overload, a caller that has had its share is refused within 0.2 s during a stall, where it might have been served after 2.

**Limit.** One user's connections have no claim against each other beyond their turns. A client that comes back every few seconds is new each time, but all such share a tenth of the income.
