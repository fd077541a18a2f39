# Bug 264: an untimed scheduled write was priced at 25 ms at most

State: fixed

Found by a model, trying to break the budget's fixes. Groups of large stock writes, 1.25 s apart, were all accepted and added 30
to 150%.

**Cause.** The guess from its cells was capped, as it is for a command that will soon be timed.

**Fix.** An action's guess is capped only at 1 s, and is divided by a quarter of the ranks. With only that the tester's case still
added 16%, so a polygon's edges now count four times as much.

**Test.** `tests/races/test_expensive_commands.py`.

**Cost.** The guess takes all cells to be at the finest level, so on a deep mesh a dense series is rejected until one such write
has been timed.
