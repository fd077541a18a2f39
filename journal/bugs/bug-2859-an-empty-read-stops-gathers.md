# Bug 2859: a read that gave no bytes stopped every gather over TLS

State: fixed

A model caused it with the fix of [bug 2856](bug-2856-a-full-link-serves-nothing.md), and `tests/bulk/test_between_machines.py` found it minutes later. No release had it.

**Cause.** TLS reports a part of a record as a read of no bytes. The relay took that for something that it had still to pass on, and never read again.

**A wrong guess.** Two runs served 99 and 100% of the queries beside eight gathers, and that was taken for the fix's gain. The gathers had delivered nothing, which was blamed on the budget.

**Fix.** The relay clears what is pending, even if that is empty.

**Test.** That test, and `test_a_read_that_gives_no_bytes_does_not_stop_a_stream` in `tests/front/test_relay.py`.

**Cost.** None.
