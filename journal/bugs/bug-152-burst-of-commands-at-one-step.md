# Bug 152: a burst of commands applied at one step, whatever it cost

State: fixed

Found by a model, testing the budget. 100 `add`s of 10 ms each were all acked at once, and made one step of 0.8 to 1.4 s.

**Cause.** One running mean, starting at 0.2 ms, priced all commands. And those that had been applied but not yet charged were
counted nowhere.

**Fix.** Receipts carry each command's time, gateways price commands by kind, and each entry is stamped with its price.
[Prices](../budget-prices.md) has the design.

**Test.** `tests/races/test_expensive_commands.py`, also with the burst sent to a frozen run. In the tester's case 17 commands applied
at 17 steps, of which the longest took 88 ms, and the rest were refused at their timeout.

**Cost.** Entries and receipts each gain a field. The first few commands of a kind apply one to a step.
