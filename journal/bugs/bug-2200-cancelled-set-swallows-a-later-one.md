# Bug 2200: a cancelled `set` swallowed the next equal one, however much later

State: fixed

A model found it in the fix of [bug 1264](bug-1264-interrupted-command-has-no-ticket.md). `set(inflow=0)` was cancelled and applied, and then came `set(inflow=500)` and `set(inflow=0)`. The last was taken for a retry. Its error's ticket said `applied`, and the inflow stayed at 500. By the same code, a `pause` or a `save` would have been swallowed too.

The same model found two more faults there. A caller who had waited for the cancelled command's ticket was still refused a second command. And of three equal `add`s that were cancelled together, two were applied twice when they were retried.

**Cause.** Every cancelled command was remembered, whatever it did. `wait` marked the ticket as used only if the ack had not come yet. And equal commands shared one key of a dictionary.

**Fix.** Only a command that would do more a second time is remembered: an `add`, a solver's own command, `advance`, a schedule, or a group with one of those. Each has its own record, and `wait` always marks its ticket.

To forget a `set` once its client sends another was considered. But a colleague may have overwritten it, which the client never hears of. A second `set` is right whether it is a retry or not.

**Test.** Three tests in `tests/client/test_interruptions.py` failed before, one for each fault.

**Cost.** A retried `set` is logged twice, and its reaction runs twice, as in 0.3.0. While a cancelled command is remembered, each new one is compared with all such.
