# Bug 266: one cheap call of a handler priced a burst of dear ones

State: fixed

Found by a model, trying to break the budget's fixes. After `smooth(sweeps=0)`, 50 calls with `sweeps=100` applied at one step,
which took 5 s.

**Cause.** A command's kind ignored its arguments.

**Fix.** The sizes of a handler's numbers, in steps of four, are part of its kind, so those calls are untimed. An action with
untimed arguments takes the handler's general price.

**A leap with a text argument, or with the simulation's state,** shows only as it runs. So the ranks now compare their clocks after a batch's first two handlers
and every fourth, if more are to follow. They end the batch once it has taken 25 ms more than the balance. Handlers that have been acked then wait while
commands are overdrawn, as untimed ones did, unless a `cancel` is behind them.

We first made only the handlers wait that had ended a batch. But once the balance is spent they apply one to a step, so no batch is ended and none would be marked.

**Tests.** `tests/races/test_expensive_commands.py`, and `test_a_burst_is_spread_after_its_handler_has_grown_expensive` in `tests/races/test_beyond_the_budget.py`. There, 20 calls of 0.1 s
had applied at one step. Now they go one to a step, and ten ran before the accounts showed the debt.

**Cost.** Those reductions, in batches of several handlers. Up to four dear calls may follow cheap ones at one boundary. An acked handler may wait for a debt.
