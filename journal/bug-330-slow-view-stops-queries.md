# Bug 330: one slow view stopped everybody's queries for 14 s

State: partly fixed

Found by a model, following up old leads. On shared cores, one view of 0.3 s made another user's probe wait 14 s, and two made it wait 29 s.

**Cause.** Each agent charges a slow view as it finishes. The first charge became the loan. Another node's, a period later, counted as a second costly query, and so as a debt.

**Fix.** For as long as the first charge was large, further large charges of agents join its loan. On three nodes, probes had waited 13 to 27 s in three runs of four. Now the longest wait in four runs was 0.2 s.

A second user's untimed view, during that loan, was still a debt. It is now lent too. A gateway then holds back everybody's untimed slow views until the loan is repaid, so forty users can't overdraw forty times, and small queries go on.

**Tests.** In `tests/grant/test_grant.py`, one for the grant and one for the gateway, and `test_slow_views_in_a_row_leave_credit_for_small_queries`. All failed before. The last is expected to fail with three views.

**Cost.** A third user's first call of a view waits for both loans. On real processes, three users called a view of 0.3 s, 2 s apart. They waited 0.3, 0.3 and 26 s, and the longest of 322 probes took 0.09 s.

**Left.** A third slow charge is a debt that stops all queries. That now takes a view that was timed as cheap and turns slow, or users at different gateways, or a gateway's restart. The ranks can't lend without limit, since a debt is their only way to stop a gateway whose prices are wrong.
The nodes' charges are also still added up, though they ran side by side.
