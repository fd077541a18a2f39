# Bug 260: a handler's slow first call set its price

State: fixed

Found by a model, trying to break the budget's fixes. After two calls, of 0.5 s and of microseconds, actions 5 s apart were
rejected.

**Cause.** The price began at the first time, and moved by a quarter with each.

**Fix.** A second time that is less replaces the first. The manual says to send such a command twice.

**Test.** `tests/races/test_expensive_commands.py`.
