# Bug 330: one slow view stopped everybody's queries for 14 s

State: fixed

Found by a model, following up old leads. On shared cores, one view of 0.3 s made another user's probe wait 14 s, and two made it wait 29 s.

**Cause.** Each agent charges a slow view as it finishes. The first charge became the loan. Another node's, a period later, or another view's, was a debt, which stops all queries.
The ranks couldn't lend without limit, since a debt is their only way to stop a gateway whose prices are wrong, and they couldn't tell a slow view from such a burst.

**Fix.** The agent can. A single view that costs more than the savings goes into a total of its own, which the ranks always lend. A gateway sees each such view, so it does the stopping.
After two users' views it holds back those that have not been timed. After three slow views it holds back all that would run in an agent's thread, until the loan is nearly repaid. Stock queries go on.
A view that is given up at its timeout counts by how long it was out.

**Wrong versions.** The first fix guessed from the charges' timing which belonged together, and lent for two views only. The third was still a debt.
The second missed a view that keeps its agent from speaking, since that looks stranded and gives up its credit before it is timed. Only real processes showed that.
It also judged a view by the agent's usual price, which on shared cores can be a seventh of what a slow one costs.

On real processes, five users each called a view that had been timed as cheap and now took 0.3 s, 2 s apart. Before, a probe waited 54 s. Now the longest of 152 took 0.03 s; three views were served, and two refused after their 8 s.

**Tests.** `test_views_that_turn_slow_stop_no_small_query_and_are_held_to_the_budget`, in `tests/races/test_expensive_queries.py`, failed before. Two in `tests/grant/test_grant.py` cover the grant and the gateway.

**Cost.** While views are held back, cheap ones of the simulation's own wait too. Each gateway counts its three by itself, and afresh after a restart.

**Limits.** The nodes' charges are added up if they come in different periods, though they ran side by side. A stock query that wrongly seemed quick is given up after 0.1 s, and during a loan that much is a debt.
