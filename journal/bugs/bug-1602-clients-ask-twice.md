# Bug 1602: clients asked twice wherever answers are seconds apart

State: fixed

A model found it at gaps of 2.3 s and timeouts of 5 s. Gateways answered 37 to 41% more queries than were asked, just when the budget was short.

**Cause.** A query was overdue after a third of its timeout, whatever the usual wait, and then went to a second gateway too.

**Fix.** A client remembers the longest recent wait for a whole reply. A query is overdue only after one and a half times that, between a third and two thirds of its timeout. A gateway that falls silent is left as quickly as before.

**What failed, and what is left.** A new client's first queries could still be sent twice, until [gateways told clients the gap](bug-2855-copies-ignore-the-gap.md).

**Test.** `test_clients_do_not_ask_twice_for_a_wait_that_is_usual` in `tests/simulator/test_long_gaps.py`. It counted 1,343 answers for 999 queries before.

**Cost.** After one slow reply, a gateway that speaks but doesn't answer is left up to a third of a timeout later.
