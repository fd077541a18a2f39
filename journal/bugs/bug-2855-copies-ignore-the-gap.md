# Bug 2855: clients' copies and retries ignored the gap between answers

State: fixed

A model found it. It is what [bug 1602](bug-1602-clients-ask-twice.md) left.

**Cause.** A client learnt the usual wait only from its own replies, so its first queries were sent twice. A query that had lost one boundary was copied, though the copy could only meet the same next boundary.
A query that a gateway had given up at its deadline was asked again with a quarter of a second left.

**Fix.** A gateway gives the gap in the answer to each login, which a waiting client repeats every 2 s. A query is overdue only after two and a half gaps, and only if its copy would have a gap's time. A failure is final if it leaves less than a gap and less than half of the timeout.

**Test.** `test_a_new_client_knows_the_gap_between_answers_before_it_has_had_any` and `test_a_query_that_a_gateway_has_given_up_is_not_asked_again_with_no_boundary_left` in `tests/simulator/test_long_gaps.py`. Both failed before.

**Cost.** If a timeout is under three and a half gaps, a gateway that speaks but never answers is left only once a query has failed there. A silent gateway is left as quickly as before.
