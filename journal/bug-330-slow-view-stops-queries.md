# Bug 330: one slow view stopped everybody's queries for 14 s

State: partly fixed

Found by a model, following up old leads. On shared cores, one view of 0.3 s made another user's probe wait 14 s, and two made it wait 29 s.

**Cause.** Each agent charges a slow view as it finishes. The first charge became the loan. Another node's, a period later, counted as a second costly query, and so as a debt.

**Fix.** For as long as the first charge was large, further large charges of agents join its loan. On three nodes, probes had waited 13 to 27 s in three runs of four. Now the longest wait in four runs was 0.2 s.

**Test.** `test_a_slow_query_that_nodes_finish_in_different_periods_is_one_loan_but_a_later_one_is_a_debt`, in `tests/grant/test_grant.py`.

**Left.** A second user's untimed slow view, during that loan, is still a debt that stops all queries. Lending it too would let forty users overdraw forty times, and holding it back would
refuse every new view during a loan. Neither was tried. The nodes' charges are also still added up, though they ran side by side.
