# Bug 280: commands with large arrays are acked faster than they apply

State: fixed

Found by a model, testing the fixes. 60 scatters of 145 KiB applied one to a step, so another client's acked `cancel` waited 55
steps and missed its action.

**Cause.** An agent fetched an entry's array only after the ranks had applied the one before, and gateways counted only what
commands cost.

**Fix.** Agents fetch up to 16 MB ahead, counting 256 KiB more for each array's connection. A gateway lets in no more while that much is
open, but always two commands, whatever their size. A limit alone would have made a loop of small scatters time out at long steps.

**Test.** `tests/budget/test_real_runs.py`. The 60 now apply over five steps, and the `cancel` two steps after its ack. After 200 such
scatters at 25 ms steps, or 20 of 4 MB at 250 ms, another client's command waited 0.03 to 0.11 s. With the solver at a standstill the third
array of 8 MB is refused, and closing applies the first two.

**Cost.** A node may hold 16 MB more in shared memory. A third large scatter waits for the first, and is refused if its timeout ends first.

**Not changed.** One huge array still holds up later commands until every node has it, since commands apply in order.
