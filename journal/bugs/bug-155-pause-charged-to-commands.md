# Bug 155: a paused rank was charged to commands

State: fixed

Found by a model, testing the budget. A rank was stopped for 2 s and then 5 s while the solver redid its dt after a command. All
commands were then refused for minutes.

**Cause.** That time was read from the wall clock, and charged in full.

**Fix.** Nothing local tells a pause from a handler that waits, and under MPI the other ranks spin meanwhile, so their CPU time is
no evidence either. What every rank has computed is charged in full. Beyond that, the first two long waits are charged only what
the savings hold. Later ones are charged in full, until a quarter of the budget would have paid for them all. Time in which other
processes have the core is left out, from the kernel's `schedstat`. The price of a reduction is the less of two readings, since a
pause inside one used to be multiplied.

**Test.** `tests/races/test_expensive_commands.py` has two pauses, and a handler that always waits. In the tester's case the next
command applied at the next step.

**Cost.** A handler that waits for seconds, or computes on only some ranks, runs twice for nearly nothing. A third pause inside a
command within minutes is charged.
