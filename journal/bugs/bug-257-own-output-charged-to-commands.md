# Bug 257: a solver's own output was charged to commands

State: fixed

Found by a model, trying to break the budget's fixes. One rank wrote output for 1 s between `apply` and `publish` at every 40th
step. Six cheap `set`s fell on those steps, and all commands were then refused for minutes.

**Cause.** The fix of [bug 156](bug-156-reactions-waits-effects-free.md) charges whatever any rank takes there beyond the usual,
and the usual was a mean of a few steps.

**Fix.** A rank remembers its last long spell there without a command, and how far apart those come. One after a command is not
charged if it is due and about as long.

**Test.** `tests/races/test_expensive_commands.py`.

**Cost.** An effect as long as the solver's output can go free once between two outputs. A first output that falls on a command is
taken for a pause.
