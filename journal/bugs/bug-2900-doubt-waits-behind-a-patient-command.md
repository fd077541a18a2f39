# Bug 2900: a command stayed in doubt for as long as an earlier one waited for the budget

State: fixed

A model found it by reading, after [bug 1605](bug-1605-doubt-through-an-overload.md), and showed it in the simulator. The trial `paused` had left nine commands in doubt for over 90 s, and its clients mix deadlines of 0.1 and 90 s.

**Cause.** The log takes a client's commands in the order of their numbers, withdrawals included. Bug 1605's fix withdraws only the oldest, and only at its own deadline. So a doubt lasted for the whole timeout of any command before it.
Doubts were also withdrawn one at a time, each after a quarter of a second in a gateway's queue. A full window of them took over 30 s.

**Fix.** Once a command has been in doubt for 20 s, the next `Overloaded` withdraws it with all that are before it. Withdrawals at the head go together, whatever the window. If the oldest has no lost copy, the client takes a new name instead, and that now settles its doubts at once.

**What was not built.** A patient command could be sent again under a new number after its withdrawal. But a lost copy of its successor may reach the log in between, which would break the client's order.

**Test.** `tests/races/test_doubts_in_overload.py`. Its six cases of doubt failed before.

**Cost.** A command can be refused as `Overloaded` before its timeout, if a later one of its client has been in doubt for 20 s.
