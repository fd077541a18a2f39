# Bug 1030: a crowd of connections starved other clients on its token

State: partly fixed

Models found it, in the tests and then testing release cdf9a99a. Beside 40 greedy connections, a client on the same token had 13 of 18, 7 of 21 and 8 of 18 probes served. All who use the run's own connection file share a token.

| Cause | Fix |
|---|---|
| Connections took turns by their number of queries, so one of cheap probes seemed to have had the most | Turns go by work |
| A backlog's refusals fell on all who had waited 0.15 s, and one dear query fills the account for longer | A connection with under a quarter of the middle one's work goes first, and is spared |
| Connections that come once, as a script's do, have had nothing, and so all went first. A model found that, testing the other fixes | Where they are the most, another is compared with all of them together |
| The crowd keeps its user's account full, so a newcomer had one connection's part of it | Such connections, and newcomers, may borrow a second of that user's income. A twelfth of the income pays it back |

[Three earlier rules](../fair-scheduler.md#a-newcomer-in-its-own-users-crowd) had each traded one case for another. So did our first ones.

| Tried | Result |
|---|---|
| Put income by beforehand, for connections that have not been refused | 7 of 135 cases failed. Saving a quarter starved the crowd, and its luckier members spent the savings |
| Lend to any connection that has not had to wait | 2 failed. A member that always borrows never waits |
| Count whoever asks in the first 3 s of refusals as one of the crowd, until it has been silent for 5 | Kept |

An older test of a joining crowd's waits turned out to hold for only half of 16 seeds, at 0.28 to 0.42 s against 0.3. A backlog that had fallen to 16 was no longer trimmed. It now is for half a second more, and those waits are 0.16 s.

**Cost.** An overload can get a second of income further ahead, once, and pays that back. Only a query that has company in a line, or comes within 5 s of a refusal, does more than a few comparisons.

**What is left.** A dead run earns nothing, and a token's clients share its fixed allowance of slow commands. So after one loop has used a third of it, fewer of the others get one acked than with tokens of their own. They are refused with the cause.
Clients that open a connection for each query, as over plain HTTP, can't be told from each other.

**Tests.** Eleven expected failures in `tests/overload/test_admission.py` now pass. In a new case there, a client of cheap queries had 0 and 2 of about 40 served, and now has all. The dead run's is expected to fail, in `tests/races/test_expensive_commands.py`.
