# Bug 2901: a command that was repeated over HTTP was never logged, nor finally refused

State: fixed

A model found it with `python -m faults abacus-timers --seed 243702 --one-call --budget 0.05`. One HTTP client repeated a command for 90 s and gave up, which left its number unfilled. Its later numbers were then all out of order, and the trial could not end.

**Cause.** `Overloaded` is not final, and a sender with no timeout of its own repeats until it hears something that is. A gateway refused for good only if eight of the sender's later commands had been turned away too. A client that sends one at a time has none.
We did not trace why that command lost every turn. Its token was overloaded, and a gateway keeps no place for a command that it has turned away.

**Fix.** A command that finds no room 20 s after its first refusal is refused for good, and the message keeps the cause. That is decided when it is turned away again, and no longer on arrival, so a sender that has waited as it was told is served if there is room. The count of successors is gone. The Python client withdraws its own commands, and is exempt as before.

**Test.** `test_a_command_that_is_repeated_in_vain_is_refused_for_good_with_its_cause`, in `tests/races/test_doubts_in_overload.py`.

**Cost.** A script or the console can't keep one command waiting for the budget for over 20 s. It must send it again under a new name.
